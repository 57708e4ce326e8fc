"""Cuts the one link between a table's leader and its index's leader.
--control cuts the link between the table's leader and another node instead."""
import collections, os, sys
from rig.indexes import *

def test(control):
    with Cluster(nodes=int(os.environ.get("NODES", 3))) as cl:
        c, b = cl.client(), budget(100, 100)
        def leaders(): return [c.call("Heatsink.DescribePartitions", {"TableName": t, **x})["Partitions"][0]["Leader"] for x in ({}, {"IndexName": "by-g"})]
        def count(**q): return sum(p["Count"] for p in c.pages("Scan", TableName=t, Select="COUNT", **q))
        for t in ("table%d" % i for i in range(10)):
            c.create(t, {"pk": "S", "g": "S"}, ["pk"], ProvisionedThroughput=b, GlobalSecondaryIndexes=[index("by-g", "g", ProvisionedThroughput=b)])
            ours, theirs = leaders()
            if ours != theirs: break
        c.call("PutItem", {"TableName": t, "Item": {"pk": S("first"), "g": S(0)}}); time.sleep(2)
        assert ours != theirs and count(IndexName="by-g") == 1
        cl.cut(ours, next(n for n in cl.nodes if n not in (ours, theirs)) if control else theirs)
        outcomes = collections.Counter()
        for i in range(500):  # 10 a second, so 2 a second for each index key
            s, r = c.raw("PutItem", {"TableName": t, "Item": {"pk": S(i), "g": S(i % 5)}})
            outcomes[s, c.last.refusal] += 1; time.sleep(.1)
        time.sleep(20)
        items, entries = count(), count(IndexName="by-g")
        print("puts:", dict(outcomes), r.get("message", "")); print("20 s after the last: items", items, "entries", entries, "leaders", [ours, theirs], "->", leaders())
        cl.heal(); began = time.time()
        while count(IndexName="by-g") < items and time.time() < began + 25: time.sleep(.5)
        print("entries %.0f s after the link is mended:" % (time.time() - began), count(IndexName="by-g"))
        return entries < items
main(test)
