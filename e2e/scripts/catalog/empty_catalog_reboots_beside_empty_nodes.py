"""An empty catalog that has heard only empty nodes reboots. A running router must reject no valid key (P13, P104).

A zone with three nodes and control gets new disks while it is cut off. Control reboots, and the router reaches it before the other nodes do.
--control leaves the reboot out.
"""
from rig.catalogs import *
import collections


def go():
    c = Cluster(nodes=9, routers=1, controls=1); c.create("game"); app = make_key(c); healthy(c)
    zone, seen = c.nodes[::3], collections.Counter(); others = [n for n in c.nodes if n not in zone]
    def load():
        while True: seen[app("PutItem", {"TableName": "game", "Item": key("ann")})[0]] += 1; time.sleep(.01)
    bg(load); time.sleep(1); kill(zone + c.controls)
    for n in zone: shutil.rmtree(n.dir)
    c.cut(c.controls, others); c.routers[0].sig(signal.SIGSTOP)
    go_back(c, None); time.sleep(2); start(zone); time.sleep(5)
    if not CONTROL: go_back(c, "same", lambda: forget_marks(c, c.controls))
    c.routers[0].sig(signal.SIGCONT); time.sleep(12); log(dict(seen))
    return any(outcome not in RETRY | {"ok"} for outcome in list(seen))


main(go)
