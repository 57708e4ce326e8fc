"""A BatchWriteItem is throttled at each of its SDK's attempts, and yet its item is stored.

A global index has been deleted, and the items have a type that it didn't allow. A router that still lists the index sends such an item
twice. The first sending writes it, and if the budget refuses the second, the client is told of that refusal.

The router lags because the index is deleted from 60 tables at once or, with --cut, from one table while the router can't reach control.
--cut needs root and nft: run it in a network namespace of its own. --control gives the items the type that the index had.
"""
import collections, concurrent.futures, sys, time, uuid
import cut
from rig import Cluster, N, S, attempt, index, main, make_table

BUDGET = {"ProvisionedThroughput": {"ReadCapacityUnits": 100, "WriteCapacityUnits": 10}}
CUT, CLIENTS = "--cut" in sys.argv, 60


def case(control):
    with Cluster("--nodes", "3", "--controls", "1") as cluster, concurrent.futures.ThreadPoolExecutor(CLIENTS) as pool:
        if CUT:
            cut.prepare(cluster, cluster.members("router")[1])
        admin, db = cluster.client(0), cluster.client(1, retries={"mode": "standard", "total_max_attempts": 3}, max_pool_connections=CLIENTS)
        tables = [make_table(admin, "players-%d" % i, types={"guild": "S"}, GlobalSecondaryIndexes=[index("by-guild", "guild") | BUDGET], **BUDGET)
                  for i in range(1 if CUT else 60)]
        for table in tables:
            db.get_item(TableName=table, Key={"pk": S("ada")})
        time.sleep(1 if CUT else 15)
        if CUT:
            cut.from_control(cluster)
        for table in tables:
            admin.update_table(TableName=table, GlobalSecondaryIndexUpdates=[{"Delete": {"IndexName": "by-guild"}}])
        while "GlobalSecondaryIndexes" in admin.describe_table(TableName=table)["Table"]:
            time.sleep(0.02)

        answers, end = {}, time.time() + 10

        def write(_):
            while time.time() < end:
                key = uuid.uuid4().hex
                item = {"pk": S(key), "guild": S("7") if control else N(7)}
                answers[key] = attempt(db.batch_write_item, RequestItems={table: [{"PutRequest": {"Item": item}}]})[0]

        list(pool.map(write, range(CLIENTS)))
        stored = {i["pk"]["S"] for page in admin.get_paginator("scan").paginate(TableName=table, ConsistentRead=True) for i in page["Items"]}
    counts = collections.Counter((kind, "stored" if key in stored else "absent") for key, kind in answers.items())
    print(dict(counts))
    if "ProvisionedThroughputExceededException" not in answers.values():
        raise RuntimeError("nothing was throttled")
    return counts["ProvisionedThroughputExceededException", "stored"] > 0


main(case)
