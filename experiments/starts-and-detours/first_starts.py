"""first_starts.py CONTROLS: a new cluster's roles start in each order, and its third node comes last. Meanwhile control is restarted or rebooted,
or a node loses its disk or is down. It must then take a table, and keep a key through the loss of its catalog. --plant withholds the third node."""
import borrow; borrow.rig_of("escrow")
from common import *
import itertools
def go():
    c = Cluster(nodes=3, routers=1, controls=int(sys.argv[1])); a, b, third = c.nodes
    def new_disk(): kill([a]); shutil.rmtree(a.dir); start([a])
    events = [lambda: None, lambda: go_back(c, "same"), lambda: go_back(c, "same", lambda: forget_marks(c, c.controls)), new_disk, lambda: kill([a]), lambda: go_back(c, None)]
    for order, event in zip(itertools.permutations([c.controls, [a, b], c.routers]), random.Random(sys.argv[1]).sample(events, 6)):
        kill(c.procs); forget_marks(c, c.procs)
        for p in c.procs: shutil.rmtree(p.dir, True)
        for role in order: start(role); time.sleep(.7)
        time.sleep(3); early = [p.name for p in c.procs if p.get("/readyz")[0] == 200]; event(); time.sleep(1); began = time.time()
        if "--plant" not in sys.argv: start([third]); time.sleep(1); start(c.nodes)
        if not ready(c.procs, 25): log("not ready", events.index(event), open(c.routers[0].log).read()[-500:]); return True
        c.create("game"); took = time.time() - began; app = make_key(c); go_back(c, None); kill(c.routers); start(c.routers)
        if not until(lambda: app("PutItem", {"TableName": "game", "Item": key("ann")})[0] == "ok", 25): log("the key or table is lost"); return True
        log([r[0].role for r in order], "event", events.index(event), "ready early:", early, "a table after %.1f s" % took)
main(go)
