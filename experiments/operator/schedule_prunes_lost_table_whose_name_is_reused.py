"""A table loses its three nodes, and the catalog goes back to before it was made. An application then creates the missing table again, empty.
Nobody has deleted the first, so the schedule must keep its backups. --control creates a table of another name."""
from hs import *
def run():
    c = Cluster(6, cflags=["--backup-every", "5s", "--backup-keep", "15s"]); until(lambda: c.sets())
    c.stop("c0"); shutil.copytree(c.dir + "/c0", c.dir + "/old"); c.start("c0"); c.check()
    c.create("players", tags={"heatsink:partitions": "1"}); c.fill("players", [dict(pk=S(i)) for i in range(100)])
    backups = lambda: [b for b in c.call("ListBackups", TableName="players")["BackupSummaries"] if b["BackupStatus"] == "AVAILABLE"]
    until(lambda: sum(s["Tables"] for s in c.sets() if s["Status"] == "AVAILABLE") > 1)
    gone = c.call("Heatsink.DescribePartitions", TableName="players")["Partitions"][0]["Replicas"]
    c.kill("c0"); pmap(c.kill, [n for n in c.addr if c.addr[n] in gone])
    if not CONTROL: shutil.rmtree(c.dir + "/c0"); os.rename(c.dir + "/old", c.dir + "/c0")
    c.start("c0"); time.sleep(6); rc, out = c.cli("status", "--check"); log("status --check:", rc, [l for l in out.split("\n") if l.startswith(("Health", "Waiting"))])
    for address in gone: until(lambda: c.cli("declare-lost", address, "--yes")[0] == 0, 30, "declare-lost")
    before = {b["BackupArn"] for b in backups()}; assert before; c.create("other" if CONTROL else "players")
    time.sleep(35); left = len(before & {b["BackupArn"] for b in backups()}); log(left, "of the lost table's", len(before), "backups are left"); return left == 0
main(run)
