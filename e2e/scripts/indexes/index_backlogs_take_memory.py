"""Twelve tables that one node leads each have 20 global indexes with a write budget of 5. A client puts items of 390 KB until it is refused.
No fault. It needs about 8 GiB of memory. --control projects only the keys."""
import os, sys
from rig.indexes import *

def test(control):
    with Cluster(ceiling=10000) as cl:  # only so that the puts are quick
        c, node, tables, puts = cl.client(), cl.nodes[0], [], 0
        def mib(n): return next(int(l.split()[1]) for l in open("/proc/%d/status" % cl.procs[n].pid) if l.startswith("RssAnon")) >> 10
        for t in ("table%d" % i for i in range(80)):
            c.create(t, {"pk": "S", "g": "S"}, ["pk"], {"partitions": 1, "reshape": "off"}, ProvisionedThroughput=budget(5, 4500),
                     GlobalSecondaryIndexes=[index("index%d" % i, "g", projection="KEYS_ONLY" if control else "ALL", ProvisionedThroughput=budget(5, 5)) for i in range(20)])
            if c.partitions(t)[0]["Leader"] == node: tables.append(t)
            if len(tables) == 12: break
        print("MiB before:", [mib(n) for n in cl.nodes])
        for t in tables:
            for i in range(60):
                s, r = c.raw("PutItem", {"TableName": t, "Item": {"pk": S(i), "g": S(i), "v": S("x" * 390000)}}); puts += s == 200
                if "index" in r.get("message", ""): break
        time.sleep(20)
        used = [mib(n) for n in cl.nodes]
        print(puts, "puts, or", puts * 390000 >> 20, "MiB. MiB 20 s after the last:", used, "of a promised 2560")
        return max(used) > 2 * 256 + 2048
main(test)
