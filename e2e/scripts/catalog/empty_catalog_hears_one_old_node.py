"""An empty catalog hears three empty nodes. Then one of the old nodes reaches control, and then the router, which has been running throughout.
No table may be denied or made a second time, and no good key rejected. With --control no old node gets through."""
from rig.catalogs import *
def go():
    c = Cluster(nodes=9, routers=1, controls=1); app = make_key(c); router = c.routers[0]; names = [f"game{i}" for i in range(6)]
    for t in names: c.create(t, parts=1); c.must("PutItem", {"TableName": t, "Item": key("ann")})
    healthy(c); zone = c.nodes[::3]; others = [n for n in c.nodes if n not in zone]
    kill(zone + c.controls); router.sig(signal.SIGSTOP)
    for n in zone: shutil.rmtree(n.dir)
    c.cut(c.controls, others); go_back(c, None); start(zone); time.sleep(6)
    if not CONTROL: c.heal(); c.cut(c.controls, others[:-1]); kill(others[-1:]); start(others); time.sleep(6)
    router.sig(signal.SIGCONT); time.sleep(8); seen = {}
    def ask(t): seen[t] = [c.call(op, {"TableName": t, **more}, timeout=17)[0] for op, more in (("DescribeTable", {}), ("GetItem", {"Key": key("ann")}))]
    for thread in [bg(ask, t) for t in names]: thread.join()
    log(seen); log("the application's key:", accepted := app("GetItem", {"TableName": names[0], "Key": key("ann")})[0])
    denied = [t for t in names if "ResourceNotFoundException" in seen[t]]
    for t in denied[:1]: log("creating", t, "again:", c.call("CreateTable", table(t))[0]); time.sleep(2); log("it holds", c.call("GetItem", {"TableName": t, "Key": key("ann"), "ConsistentRead": True}))
    return bool(denied) or accepted == "UnrecognizedClientException"
main(go)
