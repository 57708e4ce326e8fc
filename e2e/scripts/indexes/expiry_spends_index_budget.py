"""10,000 items expire in a table whose global index has a write budget of 50. One client puts 2 new items a second. No fault.
--control gives the items a date a day ahead."""
import collections, os, sys
from rig.indexes import *

def test(control):
    with Cluster() as cl:
        c, t = cl.client(), "logins"
        c.create(t, {"pk": "S", "g": "S"}, ["pk"], ProvisionedThroughput=budget(200, 2000), GlobalSecondaryIndexes=[index("by-g", "g", ProvisionedThroughput=budget(200, 2000))])
        c.call("UpdateTimeToLive", {"TableName": t, "TimeToLiveSpecification": {"Enabled": True, "AttributeName": "ttl"}})
        date = int(time.time()) + 25
        def count(**q): return sum(p["Count"] for p in c.pages("Scan", TableName=t, Select="COUNT", **q))
        for i in range(0, 10000, 25):  # the large budgets only make this quick
            todo = {t: [{"PutRequest": {"Item": {"pk": S(n), "g": S(n), "ttl": N(date + 86400 * control)}}} for n in range(i, i + 25)]}
            while todo: todo = c.call("BatchWriteItem", {"RequestItems": todo}).get("UnprocessedItems")
        while count(IndexName="by-g") < 10000: time.sleep(.5)
        c.call("UpdateTable", {"TableName": t, "ProvisionedThroughput": budget(200, 50), "GlobalSecondaryIndexUpdates": [{"Update": {"IndexName": "by-g", "ProvisionedThroughput": budget(200, 50)}}]})
        c.settled(t)
        assert time.time() < date, "the fill was too slow"
        time.sleep(date + 5 - time.time())
        outcomes = collections.Counter()
        for i in range(120):
            s, r = c.raw("PutItem", {"TableName": t, "Item": {"pk": S("new%d" % i), "g": S("new%d" % i)}})
            outcomes[s, c.last.refusal] += 1; time.sleep(.5)
        print("a minute of puts:", dict(outcomes), r); print("items:", count(), "entries:", count(IndexName="by-g"))
        return outcomes[400, "table-budget"] > 60
main(test)
