"""A partition has 1,000 items that expire tomorrow, so by the documents expiry is 6 s late at most. Then 60 items of 130 KB expire,
and one small item just after them. No fault. --control makes the 60 items small."""
import os, sys
from rig.indexes import *

def test(control):
    with Cluster(ceiling=10000) as cl:  # only so that the fill is quick
        c, t = cl.client(), "saves"
        c.create(t, {"pk": "S"}, ["pk"], {"partitions": 1, "reshape": "off"}, ProvisionedThroughput=budget(1000, 3000))
        c.call("UpdateTimeToLive", {"TableName": t, "TimeToLiveSpecification": {"Enabled": True, "AttributeName": "ttl"}})
        def put(k, date, size=1): c.call("PutItem", {"TableName": t, "Item": {"pk": S(k), "ttl": N(date), "v": S("x" * size)}})
        def has(k): return "Item" in c.call("GetItem", {"TableName": t, "Key": {"pk": S(k)}, "ConsistentRead": True, "ProjectionExpression": "pk"})
        for i in range(1000): put(i, int(time.time()) + 86400)
        date = int(time.time()) + 10
        for i in range(60): put("large%d" % i, date, 1 if control else 132000)
        while any(has("large%d" % i) for i in range(60)): time.sleep(1)
        time.sleep(1); date = int(time.time()); put("small", date)
        while has("small") and time.time() < date + int(os.environ.get("PATIENCE", 60)): time.sleep(.5)
        print("%.0f s after its date, the small item is" % (time.time() - date), "still there" if has("small") else "gone")
        return time.time() > date + 30
main(test)
