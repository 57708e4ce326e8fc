"""Time to live is turned off while a set copies its table, and items then get dates in the past. None may expire after restore-all.
--kill also restarts control, and --level-3 runs in a cluster that has been upgraded from $HEATSINK_OLD without --finish. --control turns it off before the set."""
from rig import *
def run():
    old = "--level-3" in sys.argv; c = Cluster(bin=os.environ["HEATSINK_OLD"] if old else BIN, nflags=["--backup-rate", "1"], cflags=["--ceiling", "20000"])
    c.create("players", budget=20000, tags={"heatsink:partitions": "24"}); c.fill("players", [dict(pk=S(i), v=S(os.urandom(50000).hex())) for i in range(250)])
    if old: pmap(c.stop, list(c.argv)); c.bin = BIN; pmap(c.start, list(c.argv)); c.ready()
    def expiry(on): c.call("UpdateTimeToLive", TableName="players", TimeToLiveSpecification=dict(AttributeName="t", Enabled=on)); until(lambda: c.call("DescribeTimeToLive", TableName="players")["TimeToLiveDescription"]["TimeToLiveStatus"] == ("ENABLED" if on else "DISABLED"))
    def dates(at): c.fill("players", [dict(pk=S(f"p{i}"), t=N(int(time.time()) + at)) for i in range(100)])
    dates(86400); expiry(True)
    if CONTROL: expiry(False)
    id = c.call("Heatsink.CreateBackupSet", BackupName="set")["SetId"]; until(lambda: c.call("ListBackups")["BackupSummaries"])
    if not CONTROL: expiry(False)
    dates(-60)
    if "--kill" in sys.argv: c.kill("c0"); c.start("c0")
    until(lambda: c.sets()[0]["Status"] == "AVAILABLE", 120); assert len(c.scan("players", ProjectionExpression="pk")) == 350
    d = Cluster(backups=c.backups, cflags=["--ceiling", "20000"]); rc, out = d.cli("restore-all", id); assert rc == 0, out
    time.sleep(8); left = len(d.scan("players", ProjectionExpression="pk")); log(out, d.call("DescribeTimeToLive", TableName="players"), left, "of 350 items"); return left != 350
main(run)
