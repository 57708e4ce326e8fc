"""Cuts a table's leader off from every node of its index's partition. --control cuts nothing."""
import os, sys
from rig.indexes import *

def test(control):
    with Cluster(nodes=6) as cl:
        c, b = cl.client(), budget(100, 100)
        def partition(**x): return c.call("Heatsink.DescribePartitions", {"TableName": t, **x})["Partitions"][0]
        def held(p): return {n for n in cl.nodes if n in json.dumps(p)}
        def count(**q): return sum(p["Count"] for p in c.pages("Scan", TableName=t, Select="COUNT", **q))
        for t in ("table%d" % i for i in range(20)):
            c.create(t, {"pk": "S", "g": "S"}, ["pk"], ProvisionedThroughput=b, GlobalSecondaryIndexes=[index("by-g", "g", ProvisionedThroughput=b)])
            ours, theirs = partition(), held(partition(IndexName="by-g"))
            if not held(ours) & theirs: break
        assert len(theirs) == 3 and not held(ours) & theirs
        c.call("PutItem", {"TableName": t, "Item": {"pk": S("first"), "g": S(0)}}); time.sleep(1)
        for n in [] if control else theirs: cl.cut(ours["Leader"], n)
        for i in range(50): c.call("PutItem", {"TableName": t, "Item": {"pk": S(i), "g": S(i % 5)}})
        began = time.time()
        while count(IndexName="by-g") < 51 and time.time() < began + 20: time.sleep(.25)
        entries = count(IndexName="by-g")
        print("entries after %.1f s:" % (time.time() - began), entries, "of", count(), "leader", ours["Leader"], "->", partition()["Leader"])
        return entries < 51
main(test)
