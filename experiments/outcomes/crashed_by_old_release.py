"""0.3 is crashed by deleting a global index during its partitions' first writes (H51). The new build must then start on its folders and serve,
and stand the same again. HEATSINK=$OLD_BIN shows the failure."""
from common import *

INDEX = {"IndexName": "by-g", "KeySchema": [{"AttributeName": "g", "KeyType": "HASH"}], "Projection": {"ProjectionType": "ALL"},
         "ProvisionedThroughput": {"ReadCapacityUnits": 200, "WriteCapacityUnits": 200}}
G = [{"AttributeName": "g", "AttributeType": "S"}]


def provoke(c, trial, written):
    t = f"table{trial}"
    c.table(t, 16, 1000, attributes=G, GlobalSecondaryIndexes=[INDEX])
    keys = [ks[0] for ks in c.keys_by_partition(t, 400)]
    for k in keys:
        c.get(t, k)
    start, written[t] = time.time() + .1, set()

    def put(i, k):
        time.sleep(max(0, start + i * .001 * (1 + trial % 3) - time.time()))
        body = {"TableName": t, "Item": {"pk": S(k), "g": S("x")}}
        if (c.transact([{"Put": body}]) if i % 2 else c.call("PutItem", body, headers=own_id())).status == 200:
            written[t].add(k)
    writers = [spawn(put, i, k) for i, k in enumerate(keys)]
    time.sleep(max(0, start - time.time()))
    c.call("UpdateTable", {"TableName": t, "GlobalSecondaryIndexUpdates": [{"Delete": {"IndexName": "by-g"}}]})
    for w in writers:
        w.join()
    time.sleep(.3)
    return not all(map(c.alive, c.nodes))


def case(_):
    written = {}
    with old_cluster() as c:
        assert any(provoke(c, i, written) for i in range(15)), "0.3 did not crash"
        time.sleep(2)
        print("nodes alive:", list(map(c.alive, c.nodes)))
        for p in c.procs:
            replace(c, p, NEW)
        time.sleep(5)
        if not all(map(c.alive, c.nodes)) or not all(map(ready, c.procs)) or any(provoke(c, i, written) for i in range(20, 26)):
            return True
        for t in written:
            while c.must("DescribeTable", {"TableName": t})["Table"].get("GlobalSecondaryIndexes"):
                time.sleep(.1)
            c.must("UpdateTable", {"TableName": t, "AttributeDefinitions": G, "GlobalSecondaryIndexUpdates": [{"Create": INDEX}]})
        wrong = False
        for t, keys in written.items():
            c.active(t)
            time.sleep(.5)
            stored, indexed = ({it["pk"]["S"] for it in c.must("Scan", {"TableName": t, **how})["Items"]} for how in ({"ConsistentRead": True}, {"IndexName": "by-g"}))
            print(t, len(keys), "acknowledged,", len(stored), "stored,", len(indexed), "in a new index")
            wrong |= not keys <= stored == indexed
        return wrong


main(case)
