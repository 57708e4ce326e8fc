"""A transaction on two ACTIVE tables gets ResourceNotFoundException.

Both were deleted and made again while a router was cut from control, and the cut has just ended. The router begins a call again
for the first old table that it meets, and calls the second one missing. --control makes only one of them again.

With --schema, the cut stays, and one table is made again with a sort key. Two items of one key are then rejected as
"multiple operations on one item", where a 503 is due. There --control puts them under different keys.

It needs root and nft: run it in a network namespace of its own.
"""
import collections, sys, time
import cut
from rig import Cluster, S, attempt, main, make_table

SCHEMA = "--schema" in sys.argv


def remake(db, table, keys):
    db.delete_table(TableName=table)
    while attempt(db.describe_table, TableName=table)[0] == "OK":
        time.sleep(0.05)
    make_table(db, table, keys)


def case(control):
    answers = collections.Counter()
    with Cluster("--nodes", "3", "--controls", "1") as cluster:
        cut.prepare(cluster, cluster.members("router")[1])
        admin, db = cluster.client(0), cluster.client(1, retries={"total_max_attempts": 1})
        for turn in range(1 if SCHEMA else 12):
            tables = [make_table(admin, "%s-%d" % (name, turn)) for name in ("wallets", "orders")]
            for table in tables:
                db.get_item(TableName=table, Key={"pk": S("ada")})
            cut.from_control(cluster, "reject with tcp reset")
            time.sleep(1)
            for table in tables[:1 if control or SCHEMA else 2]:
                remake(admin, table, ("pk", "sk") if SCHEMA else ("pk",))
            puts = [{"Put": {"TableName": tables[0 if SCHEMA else i], "Item": {"pk": S("ada" + str(i) * control), "sk": S(str(i))}}} for i in range(2)]
            if not SCHEMA:
                cut.heal()
            deadline = time.time() + 15
            while (answer := attempt(db.transact_write_items, TransactItems=puts))[0] == "ServiceUnavailable" and time.time() < deadline:
                pass
            answers[answer[0], answer[1].get("Error", {}).get("Message")] += 1
    print(dict(answers))
    return any(kind not in ("OK", "ServiceUnavailable") for kind, _ in answers)


main(case)
