"""Each read of the leader's disk takes 1.5 s, for 40 s. The other two disks are well. Clients make 100 calls a second.
--control: the reads hang altogether."""
from rig.disks import *
import collections
ITEMS, SECONDS, DELAY = 5000, 40, int(os.environ.get("DELAY_MS", 1500))

def body(c):
    c.start(node_args=["--cache", 8]); c.table()
    parallel(lambda b: c.must("BatchWriteItem", dict(RequestItems={"tab": [{"PutRequest": {"Item": {"pk": {"S": "p%d" % i}, "v": {"S": noise(5000)}}}} for i in range(b, b + 25)]})), range(0, ITEMS, 25), 2)
    time.sleep(2)
    n, results, calls = c.leader(), [], []
    n.disk.rule("read", delay=100_000 if CONTROL else DELAY); began = time.time()
    def call(i):
        at, where = time.time() - began, dict(TableName="tab", Key={"pk": {"S": "p%d" % random.randrange(ITEMS)}})
        code, r = c.call("GetItem", dict(where, ConsistentRead=True)) if i % 3 else c.call("UpdateItem", dict(where, UpdateExpression="ADD n :1", ExpressionAttributeValues={":1": {"N": "1"}}))
        results.append((at, code, r.get("message")))
    for i in range(SECONDS * 100):
        time.sleep(max(0, began + i / 100 - time.time()))
        calls.append(threading.Thread(target=call, args=(i,))); calls[-1].start()
    say("the slow node:", n.get("/readyz")[0], "still leads:", c.leader() == n); print(c.cli("status"))
    for t in calls: t.join()
    for t in range(0, SECONDS, 10): say("from second", t, dict(collections.Counter(r[1] for r in results if t <= r[0] < t + 10)))
    say(collections.Counter(r[2] for r in results).most_common(3), n.grep("WARN|ERROR")[:2])
    late = [r[1] for r in results if r[0] > 15]
    return late.count(200) < 0.75 * len(late)
main(body)
