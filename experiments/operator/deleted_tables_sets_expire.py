"""The sets that hold a deleted table still expire, though control restarts."""
from hs import *
def run():
    c = Cluster(cflags=["--backup-every", "3s", "--backup-keep", "7s"]); pmap(c.create, ["stays", "goes"])
    backups = lambda: [b for b in c.call("ListBackups", TableName="goes")["BackupSummaries"] if b["BackupStatus"] == "AVAILABLE"]
    until(backups); c.drop("goes"); c.kill("c0"); c.start("c0"); time.sleep(24); log(c.cli("backup-sets")[1]); return bool(backups())
main(run)
