"""Two clusters restore one set. It must stay protected after the faster has ended, and across a restart of the slower one's control,
and be free once that restore is given up. --plant=unannounced removes the announcements."""
from hs import *
def run():
    a = Cluster(cflags=["--ceiling", "20000"]); b = Cluster(backups=a.backups, cflags=["--ceiling", "20000"], nflags=["--backup-rate", "1"])
    a.create("players", budget=20000, tags={"heatsink:partitions": "1", "heatsink:reshape": "off"})
    a.fill("players", [dict(pk=S(i), v=S(os.urandom(25000).hex())) for i in range(300)])
    assert a.cli("backup-all")[0] == 0; id = a.sets()[0]["SetId"]; a.drop("players")
    p = b.spawn("restore-all", id); until(lambda: b.desc("players")); time.sleep(1); p.kill(); b.kill("n0"); b.kill("n1")
    assert a.cli("restore-all", id)[0] == 0
    if PLANT: shutil.rmtree(a.dir + "/backups/restores")
    def deleted(): rc, out = a.cli("backup-sets", "delete", id); log(rc, out); return rc == 0
    if deleted(): return True
    b.stop("c0")
    if deleted(): return True
    for n in ("c0", "n0", "n1"): b.start(n)
    b.ready(); b.drop("players"); time.sleep(5); return not deleted()
main(run)
