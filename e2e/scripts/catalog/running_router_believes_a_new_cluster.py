"""One zone, with three nodes and the only control process, gets new disks. The others' links to it are back a few seconds later.
The router has been running throughout. --control: the zone's nodes keep their disks. --no-cut: no link is cut."""
from rig.catalogs import *
import collections
def go():
    c = Cluster(nodes=9, routers=1, controls=1); c.create("game"); app = make_key(c); healthy(c)
    zone, seen = c.nodes[::3], collections.Counter()
    def load(op, body):
        while True: seen[op, app(op, body)[0]] += 1; time.sleep(.01)
    bg(load, "PutItem", {"TableName": "game", "Item": key("ann")}); bg(load, "DescribeTable", {"TableName": "game"}); time.sleep(1)
    kill(zone + c.controls)
    for n in [] if CONTROL else zone: shutil.rmtree(n.dir)
    if "--no-cut" not in sys.argv: c.cut(c.controls, [n for n in c.nodes if n not in zone])
    go_back(c, None); start(zone); time.sleep(6); c.heal(); time.sleep(8)
    log(dict(seen))
    return any(o not in RETRY | {"ok"} for _, o in list(seen))
main(go)
