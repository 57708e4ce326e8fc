"""An empty catalog meets three new nodes first, and the cluster recovers in full. Later, control reboots with its own folder during a backup set.
--control: the empty catalog meets the old nodes first."""
from rig.catalogs import *
def go():
    c = Cluster(nodes=9, routers=1, controls=1, nflags=["--backup-rate", "1"]); make_key(c); healthy(c); time.sleep(3)
    veterans = c.nodes[:]; fresh = [c.add_node() for _ in range(3)]
    kill(c.routers + c.controls)
    if not CONTROL: c.cut(c.controls, veterans)
    go_back(c, None); time.sleep(3 * CONTROL); start(fresh); time.sleep(5); c.heal(); start(c.routers); time.sleep(6); healthy(c)
    c.create("game", parts=1, budget=100000); app = make_key(c)
    for i in range(30): c.must("PutItem", {"TableName": "game", "Item": {**key(str(i)), "v": {"S": os.urandom(150000).hex()}}})
    sets = lambda: {s["BackupName"]: s["Status"] for s in c.must(".ListBackupSets", {})["Sets"] or []}
    id = c.must(".CreateBackupSet", {"BackupName": "mine"}); time.sleep(1.5); log(sets())
    go_back(c, "same", lambda: forget_marks(c, c.controls)); time.sleep(8)
    log(sets(), c.sure(".DescribeBackupSet", id)[0], "the later key:", app("GetItem", {"TableName": "game", "Key": key("a")})[0])
    return "mine" not in sets()
main(go)
