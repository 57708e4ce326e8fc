"""A node loses its links to the other nodes, but not to control. Are its replicas rebuilt? With --control it loses all its links."""
from rig.network import *
def go():
    c = Cluster(nodes=6, routers=1, controls=1); c.create("old", parts=12); time.sleep(2)
    x = c.nodes[0]; c.cut([x], c.procs if "--control" in sys.argv else c.nodes); log("cut", x.addr)
    for i in range(100): c.must("PutItem", {"TableName": "old", "Item": key("k%d" % i)})
    time.sleep(30); c.create("new", parts=12)
    left = lambda: {t: sum(not p["Healthy"] for p in c.must(".DescribePartitions", {"TableName": t})["Partitions"]) for t in ("old", "new")}
    until(lambda: not any(left().values()), int(os.environ.get("WAIT", 70)), 1)
    log("unhealthy:", left(), "its /readyz:", x.get("/readyz")); log(c.cli("status")[1])
    return any(left().values())
main(go)
