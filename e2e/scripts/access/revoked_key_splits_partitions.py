"""A key is revoked while one router can't hear control. --control lets the router hear."""
import os, sys
from rig.access import *

def test(control):
    with Cluster(routers=2) as c:
        a = c.admin
        a.table("game.t", budget=10)
        key = a.new_key(["game.*"], ["read", "admin"]).at(c.routers[1])
        key.must("GetItem", TableName="game.t", Key={"pk": S("a")})
        count = lambda: len(a.must("DescribePartitions", TableName="game.t")["Partitions"])
        before = count()
        if not control:  # control's restart ends the call in which the router waits for news
            c.signal(c.named["router-1"], signal.SIGSTOP)
        c.signal(c.named["control-0"], signal.SIGKILL); time.sleep(.5); c.restart(c.named["control-0"])
        print("revoked:", a.must("RevokeAccessKey", AccessKeyId=key.key))
        time.sleep(3)
        c.signal(c.named["control-0"], signal.SIGKILL)
        c.signal(c.named["router-1"], signal.SIGCONT)
        time.sleep(1)
        print([key("SplitPartition", TableName="game.t", AtHash=f"{i:02x}" + "0" * 14).kind for i in range(1, 21)])
        c.restart(c.named["control-0"]); time.sleep(3)
        after = count()
        print("partitions before:", before, "after:", after)
        return after > before
main(test)
