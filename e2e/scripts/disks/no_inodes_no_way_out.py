"""Plain writes fill three disks (tmpfs) that run out of inodes before they run out of bytes. Then the big table is deleted.
--control: the disks run out of bytes."""
from rig.disks import *
import base64

def body(c):
    c.start(fuse=False, prepare=lambda n: c.tmpfs(os.path.dirname(n.dir), "700m" if CONTROL else "1500m,nr_inodes=150"))
    c.table(partitions=4); c.table("keep"); c.put("x", "keep", v=1); c.put("y", "keep", v=1)
    free = lambda: [(s.f_bavail * s.f_frsize >> 20, min(s.f_favail, 999)) for s in (os.statvfs(n.dir) for n in c.nodes)]
    try:
        for i in range(9999): c.must("PutItem", dict(TableName="tab", Item={"pk": {"S": "k%d" % i}, "v": {"B": base64.b64encode(os.urandom(300_000)).decode()}}), 8)
    except RuntimeError as e: say("after", i, "items, (MiB, inodes) free:", free(), e)
    say("DeleteTable:", c.call("DeleteTable", dict(TableName="tab"))[0])
    end = time.time() + 45
    while time.time() < end:
        time.sleep(3); at = lambda k: dict(TableName="keep", Key={"pk": {"S": k}})
        got = dict(read=c.call("GetItem", dict(at("x"), ConsistentRead=True))[0], delete=c.call("DeleteItem", at("y"))[0], write=c.call("PutItem", dict(TableName="keep", Item={"pk": {"S": "z"}}))[0])
        say(got, c.call("DescribeTable", dict(TableName="tab"))[1].get("Table", {}).get("TableStatus", "deleted"), free())
        if set(got.values()) == {200}: return False
    for n in c.nodes: say(n.get("/readyz"), [l[30:170] for l in n.grep("WARN|ERROR")[-3:]])
    say("restarting the nodes")
    for n in c.nodes: n.stop(); n.start()
    until(lambda: all(n.ready() for n in c.nodes), 15)
    say([(n.alive(), n.get("/readyz")) for n in c.nodes], "read:", c.call("GetItem", dict(at("x"), ConsistentRead=True))[0], free(), c.nodes[0].grep(".")[-1][30:250])
    return True
main(body)
