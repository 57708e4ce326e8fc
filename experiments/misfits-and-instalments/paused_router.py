"""paused_router.py CASE: an import of 25,000 items while one router is paused. It must end within 100 s. --control pauses none.

alone  The other two routers are well.   dead  One of the other two is dead.   small  The other two are well, and the budget is 600."""
from rig import *
import gzip


def run():
    c = Cluster(routers=3)
    c.create("players", budget=600 if ARGS == ["small"] else 4000)
    os.mkdir(c.dir + "/export")
    with gzip.open(c.dir + "/export/items.json.gz", "wt") as f:
        f.writelines(json.dumps(dict(Item=dict(pk=S(i)))) + "\n" for i in range(25000))
    if ARGS == ["dead"]:
        c.kill("r1")
    if not CONTROL:
        c.p["r2"].send_signal(signal.SIGSTOP)
    began = time.time()
    status, text = c.cli("import", "players", "export", t=100)
    c.routers = ["r0"]
    log(status, text[-100:], "after %.1f s," % (time.time() - began), items := len(c.scan("players")), "items")
    return status != 0 or items != 25000


main(run)
