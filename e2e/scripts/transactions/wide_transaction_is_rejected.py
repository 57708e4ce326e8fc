"""A transaction of 100 updates, each of 170 attributes, is rejected, though it is within DynamoDB's limits and the documented ones.

All the lists and maps of a request share a limit of 16,384 entries. --control updates 160 attributes.
"""
from rig.sdk import Cluster, N, S, attempt, main, make_table


def case(control):
    names = {"#%d" % i: "s%d" % i for i in range(160 if control else 170)}
    with Cluster("--nodes", "3", "--controls", "1") as cluster:
        db = cluster.client()
        update = {"TableName": make_table(db, "players"), "UpdateExpression": "SET " + ", ".join(n + " = :zero" for n in names),
                  "ExpressionAttributeNames": names, "ExpressionAttributeValues": {":zero": N(0)}}
        kind, answer = attempt(db.transact_write_items, TransactItems=[{"Update": dict(update, Key={"pk": S("p%d" % i)})} for i in range(100)])
    print(kind, answer.get("Error", {}).get("Message", ""))
    if kind not in ("OK", "ValidationException"):
        raise RuntimeError("the transaction was not decided")
    return kind != "OK"


main(case)
