"""As D199: a zone with three nodes and control gets new disks, and the other nodes are cut off from it for a while.
Meanwhile control restarts once more, on its own folder. --control: it doesn't."""
from rig.catalogs import *
import collections
def go():
    c = Cluster(nodes=9, routers=1, controls=1); c.create("game"); app = make_key(c); healthy(c)
    zone, seen = c.nodes[::3], collections.Counter()
    def load(op, body):
        while True: seen[op, app(op, body)[0]] += 1; time.sleep(.01)
    bg(load, "PutItem", {"TableName": "game", "Item": key("ann")}); time.sleep(1)
    kill(zone + c.controls)
    for n in zone: shutil.rmtree(n.dir)
    c.cut(c.controls, [n for n in c.nodes if n not in zone])
    go_back(c, None); time.sleep(2); start(zone); time.sleep(4); log(dict(seen))
    if not CONTROL: go_back(c, "same")
    time.sleep(6); c.heal(); time.sleep(5); log(dict(seen))
    return any(o not in RETRY | {"ok"} for _, o in list(seen))
main(go)
