"""A table loses one partition's three nodes, so its backups are all there is. The catalog then goes back to a copy from before
the table was made. The schedule must keep those backups. --control keeps the latest catalog."""
from rig.cluster import *
def run():
    c = Cluster(6, cflags=["--backup-every", "5s", "--backup-keep", "15s"]); until(lambda: c.sets())
    c.stop("c0"); shutil.copytree(c.dir + "/c0", c.dir + "/old"); c.start("c0"); c.check()
    c.create("players", tags={"heatsink:partitions": "30"}); c.fill("players", [dict(pk=S(i)) for i in range(100)])
    backups = lambda: [b for b in c.call("ListBackups", TableName="players")["BackupSummaries"] if b["BackupStatus"] == "AVAILABLE"]
    until(lambda: sum(s["Tables"] for s in c.sets() if s["Status"] == "AVAILABLE") > 1)
    gone = c.call("Heatsink.DescribePartitions", TableName="players")["Partitions"][0]["Replicas"]
    c.kill("c0"); pmap(c.kill, [n for n in c.addr if c.addr[n] in gone])
    if not CONTROL: shutil.rmtree(c.dir + "/c0"); os.rename(c.dir + "/old", c.dir + "/c0")
    c.start("c0"); time.sleep(6); rc, out = c.cli("status", "--check"); log("status --check:", rc, [l for l in out.split("\n") if l.startswith(("Health", "Waiting"))])
    for address in gone: until(lambda: c.cli("declare-lost", address, "--yes")[0] == 0, 30, "declare-lost")
    time.sleep(45); log(c.cli("backup-sets")[1]); left = len(backups()); log(left, "backups of the table are left"); return left == 0
main(run)
