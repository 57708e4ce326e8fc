#!/usr/bin/env python3
"""Many items of a table with 20 global indexes expire together, beside a table of sessions that is read, written and expires all the while.
It exits 1 if a session outlives its date by 8 s, if a put is refused, or if an index differs from its table at the end.
--control gives the items a date a day ahead, --kill kills a node as they expire, and --wrong expects an item that was never written."""
import collections, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "bugs", "index", "rig"))
from rig import *

ITEMS, INDEXES = int(os.environ.get("ITEMS", 20000)), ["index%d" % i for i in range(20)]

def test(control):
    with Cluster(ceiling=50000) as cl:  # only so that the fill is quick
        c, t, b = cl.client(), "season", budget(5000, 10000)
        def expire(t): c.call("UpdateTimeToLive", {"TableName": t, "TimeToLiveSpecification": {"Enabled": True, "AttributeName": "ttl"}})
        def keys(**q): return {i["pk"]["S"] for i in c.items("Scan", TableName=t, **q)}
        c.create(t, {"pk": "S", "g": "S"}, ["pk"], {"partitions": os.environ.get("PARTITIONS", 1), "reshape": "off"}, ProvisionedThroughput=b,
                 GlobalSecondaryIndexes=[index(name, "g", ProvisionedThroughput=b) for name in INDEXES])
        c.create("sessions", {"pk": "S"}, ["pk"], {"partitions": 6}, ProvisionedThroughput=b)
        expire("sessions")
        date, stop = int(time.time()) + 86400 * control, threading.Event()
        def fill(part):
            c = cl.client()
            for i in range(25 * part, ITEMS, 100):
                todo = {t: [{"PutRequest": {"Item": {"pk": S(n), "g": S(n), "ttl": N(date)}}} for n in range(i, i + 25)]}
                while todo: todo = c.call("BatchWriteItem", {"RequestItems": todo}).get("UnprocessedItems")
        def play():
            c = cl.client()
            while not stop.wait(.002):
                c.raw("GetItem", {"TableName": "sessions", "Key": {"pk": S(uuid.uuid4())}, "ConsistentRead": True})
                c.raw("DeleteItem", {"TableName": "sessions", "Key": {"pk": S(uuid.uuid4())}})
        for filler in [spawn(fill, part) for part in range(4)]: filler.join()
        want = keys()
        assert len(want) == ITEMS
        for _ in range(4): spawn(play)
        time.sleep(8)
        expire(t)
        want, late, outcomes, began = want if control else set(), [], collections.Counter(), time.time()
        for second in range(25):
            if "--kill" in sys.argv and second in (2, 4):
                node = c.partitions(t)[0]["Leader"] or cl.nodes[0]
                cl.kill(node); cl.start(node); cl.ready(node)
            c.call("BatchWriteItem", {"RequestItems": {"sessions": [{"PutRequest": {"Item": {"pk": S(uuid.uuid4()), "ttl": N(int(time.time()))}}} for _ in range(25)]}})
            new = {"TableName": t, "Item": {"pk": S("new%d" % second), "g": S(second)}}
            outcomes[c.raw("PutItem", new)[0], c.headers.get("X-Heatsink-Refusal")] += 1
            c.call("PutItem", new); want.add("new%d" % second)
            late.append(int(time.time() - min((int(i["ttl"]["N"]) for i in c.items("Scan", TableName="sessions", ConsistentRead=True)), default=time.time())))
            time.sleep(max(0, began + second + 1 - time.time()))
        stop.set()
        if "--wrong" in sys.argv: want.add("never written")
        print("seconds that the oldest session was past its date:", late, "\nputs:", dict(outcomes), flush=True)
        for _ in range(20):
            wrong = ["table"] if keys() != want else [name for name in INDEXES if keys(IndexName=name) != want]
            if not wrong: break
            time.sleep(1)
        print("wrong at the end:", wrong)
        return max(late) >= 8 or outcomes[200, None] < 25 or bool(wrong or cl.dead())
main(test)
