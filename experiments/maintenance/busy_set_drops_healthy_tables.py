"""A set leaves out healthy tables: one rolling restart marks their jobs as stalled, and they then merely wait their turn for over ten minutes.
It takes about 14 minutes. --control leaves the restart out."""
from common import *
def run():
    c = Cluster(cflags=["--ceiling", "100000"], nflags=["--backup-rate", "1", "--cache", "64"]); names = ["t%02d" % i for i in range(36)]
    pmap(lambda t: c.create(t, budget=20000, tags={"heatsink:partitions": "1", "heatsink:reshape": "off"}), names)
    pmap(lambda i: c.call("PutItem", _t=90, TableName=names[i % 36], Item=dict(pk=S(i), v=S("x" * 390000))), range(36 * 150), 6)
    c.check(); id = c.call("Heatsink.CreateBackupSet", BackupName="nightly")["SetId"]; log("the set has begun"); time.sleep(2)
    if not CONTROL:
        for n in ("n0", "n1", "n2"): roll(c, BIN, [n]); until(lambda: c.get(n, "/replicatedz")[0] == 200)
    time.sleep(45); log(c.cli("status", "--check")[1][:1000])
    state = until(lambda: time.sleep(2) or set_ended(c, id), 1500); log(c.sets()); return state != "AVAILABLE"
main(run)
