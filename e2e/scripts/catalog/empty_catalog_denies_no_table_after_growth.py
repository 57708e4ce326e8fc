"""Beside an empty catalog and three empty nodes, the one old node that reports was down while the cluster grew, so its list of nodes is short.
No table may be denied or made a second time. With --control it was up."""
from rig.catalogs import *
def go():
    c = Cluster(nodes=3, routers=1, controls=1); first = c.nodes[2]; zone = [c.nodes[0], c.add_node("z0"), c.add_node("z0")]
    start(zone); assert ready(zone); time.sleep(4)
    if not CONTROL: kill([first])
    added = [c.add_node("z1"), c.add_node("z2")]; start(added); assert ready(added); time.sleep(5); names = [f"game{i}" for i in range(4)]
    for t in names: c.create(t, parts=1); c.must("PutItem", {"TableName": t, "Item": key("ann")})
    kill(c.procs)
    for n in zone: shutil.rmtree(n.dir)
    go_back(c, None); start(zone + c.routers); served = ready(c.routers, 8); start([first]); time.sleep(6); seen = {}
    for thread in [bg(lambda t: seen.update({t: c.call("DescribeTable", {"TableName": t})[0]}), t) for t in names]: thread.join()
    log(seen, c.cli("status")[1]); denied = [t for t in names if seen[t] == "ResourceNotFoundException"]
    for t in denied[:1]: log("creating", t, "again:", c.sure("CreateTable", table(t), 10)[0]); time.sleep(2); log("it holds", c.call("GetItem", {"TableName": t, "Key": key("ann"), "ConsistentRead": True}))
    start([n for n in c.nodes if not n.p]); assert ready(c.routers); after = [c.sure("DescribeTable", {"TableName": t}, 30)[0] for t in names]; log("with all nodes back:", after)
    return served or bool(denied) or set(after) != {"ok"}
main(go)
