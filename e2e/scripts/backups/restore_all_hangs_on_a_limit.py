import os, sys
from rig.cluster import *
def run():
    old = Cluster(cflags=["--ceiling", "10000"])  # as in deploy/
    old.create("players", budget=1300000); old.create("small"); old.fill("players", [dict(pk=S(1))])
    assert old.cli("backup-all")[0] == 0; set_id = old.sets()[0]["SetId"]; pmap(old.kill, list(old.argv))
    new = Cluster(backups=old.backups, cflags=["--ceiling", "10000"] if CONTROL else [])
    rc, out = new.cli("restore-all", set_id, t=int(os.environ.get("WAIT", 60))); log("restore-all:", rc, "said:", sorted(set(out.split("\n"))))
    log("status --check:", new.cli("status", "--check")[0], "tables:", new.call("ListTables")["TableNames"])
    if rc == "timeout":
        try: new.call("RestoreTableFromBackup", TargetTableName="players", BackupArn=new.call("ListBackups", TableName="players")["BackupSummaries"][0]["BackupArn"])
        except Err as e: log("the reason that it hides:", e); return e.type == "LimitExceededException"
main(run)
