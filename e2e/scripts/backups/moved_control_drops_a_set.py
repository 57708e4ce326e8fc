"""The only control process moves to a new address, with its folder, during a backup set. It can't tell that from a copy, so the set must be listed as failed.
--control: it keeps its address, and must finish the set."""
from rig.catalogs import *
def go():
    c = Cluster(nodes=3, routers=1, controls=1, cflags=["--backup-every", "24h"], nflags=["--backup-rate", "1"]); c.create("game", budget=100000)
    sets = lambda: {s["BackupName"]: s["Status"] for s in c.must(".ListBackupSets", {})["Sets"] or []}
    for i in range(100): c.must("PutItem", {"TableName": "game", "Item": {**key(str(i)), "v": {"S": os.urandom(150000).hex()}}})
    assert until(lambda: "CREATING" not in sets().values(), 40)
    id = c.must(".CreateBackupSet", {"BackupName": "mine"}); time.sleep(1.5); log(sets())
    kill(c.procs); was = c.controls[0]
    if not CONTROL: c.controls = [Proc(c, was.name, "control", was.flags)]
    start(c.controls + c.nodes + c.routers); assert ready(c.routers)
    until(lambda: sets().get("mine") != "CREATING", 60); time.sleep(5); log(sets(), c.sure(".DescribeBackupSet", id)); sh(f"du -s {c.dir}/backups")
    return sets().get("mine") != ("AVAILABLE" if CONTROL else "FAILED")
main(go)
