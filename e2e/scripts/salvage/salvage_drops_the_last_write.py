"""salvage_drops_the_last_write.py [SECONDS]: that long after its last write, an idle partition's nodes are all killed, and both followers lose their disks.

The leader had acknowledged and read that write, and has had time to record its commit. So the salvage must keep it, and ask nothing. --control keeps a follower's disk instead."""
from rig.large import *


def case(control):
    with Site() as c:
        c.table("gold", budget=100)
        c.healthy("gold")
        time.sleep(8)
        for _ in range(5):
            c.must("UpdateItem", add("gold", "ann")["Update"])
        before, leader = c.get("gold", "ann"), c.partitions("gold")[0]["Leader"]
        time.sleep(next((float(a) for a in sys.argv[1:] if a[0] != "-"), 3))
        survivor = next(n for n in c.nodes if (n["address"] == leader) != control)
        c.kill(*c.nodes)
        c.wipe(*[n for n in c.nodes if n is not survivor])
        c.start(*c.nodes)
        c.salvage("gold")
        after = c.get("gold", "ann")
        print("before:", before, "after:", after)
        return before != after


main(case)
