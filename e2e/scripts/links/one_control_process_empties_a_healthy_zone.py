"""The elected control process can't reach one zone's nodes. With --control, one that isn't elected can't."""
from rig.network import *
def go():
    c = Cluster(nodes=6, routers=1); c.create("ttt", parts=12); time.sleep(2)
    elected = lambda: (s := c.cli("status")[1]) and next(p for p in c.controls if p.addr + " is elected" in s)
    x = elected(); log(x.name, "is elected")
    if "--control" in sys.argv: x = next(p for p in c.controls if p is not x)
    c.cut([x], c.nodes[::3]); log("cut", x.name, "from zone z0"); time.sleep(45)
    parts = c.must(".DescribePartitions", {"TableName": "ttt"})["Partitions"]
    exposed = sum(len({c.nodes.index(c.at(a)) % 3 for a in p["Replicas"]}) < 3 for p in parts)
    log(elected().name, "is elected;", exposed, "of", len(parts), "partitions have a majority in one zone"); log(c.cli("status")[1])
    return exposed
main(go)
