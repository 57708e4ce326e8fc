"""A new node reaches control, but no other node. Then a node of its zone dies. Are its replicas rebuilt?"""
from rig.network import *
def go():
    c = Cluster(nodes=6, routers=1, controls=1); c.create("ttt", parts=12)
    for i in range(100): c.must("PutItem", {"TableName": "ttt", "Item": key("k%d" % i)})
    new, dead = c.add_node("z0"), c.nodes[0]
    c.cut([new], c.nodes)
    if "--control" not in sys.argv: new.start()
    time.sleep(3); dead.kill(); log("killed", dead.addr); time.sleep(5)
    left = lambda: [dead.addr in p["Replicas"] for p in c.must(".DescribePartitions", {"TableName": "ttt"})["Partitions"]].count(True)
    until(lambda: not left(), int(os.environ.get("WAIT", 95)), 1)
    log(left(), "replicas are not rebuilt; the new node's /readyz:", new.get("/readyz")); log(c.cli("status")[1])
    return left()
main(go)
