"""A set can't be deleted while it is being restored. Here the cluster that made it is asked; --control asks the one that restores."""
from rig.cluster import *
def run():
    a = Cluster(cflags=["--ceiling", "20000"]); b = Cluster(backups=a.backups, cflags=["--ceiling", "20000"], nflags=["--backup-rate", "1"])
    a.create("players", budget=20000, tags={"heatsink:partitions": "1", "heatsink:reshape": "off"})
    a.fill("players", [dict(pk=S(i), v=S(os.urandom(25000).hex())) for i in range(250)])
    assert a.cli("backup-all")[0] == 0; id = a.sets()[0]["SetId"]
    b.spawn("restore-all", id); until(lambda: b.desc("players")); time.sleep(1)
    rc, out = (b if CONTROL else a).cli("backup-sets", "delete", id); log("delete:", rc, out.split("\n")[-1])
    again, out = b.cli("restore-all", id, t=40); log("restore-all:", again, out.split("\n")[-1])
    return rc == 0 and again != 0
main(run)
