"""Calls that name two tables, one of which has been deleted and made again, on a calm cluster.

batch   a new batch must not be *unknown*. The control remakes a third table.
reason  a transaction is cancelled since an item doesn't fit its table. Its token must not commit another transaction. The control is cancelled by a condition.
retry   the same, and its retry must still be cancelled once the table has been made again with fitting keys."""
from common import *


def batch(c, control):
    kinds = []
    for i in range(3):
        cup = f"cup{i}"
        c.table(cup, budget=100), c.table(f"third{i}", budget=100)
        body = {"RequestItems": {t: [{"PutRequest": {"Item": {"pk": S("ada")}}}] for t in ("players", cup)}}
        c.get(cup, "ada", 1)
        victim = f"third{i}" if control else cup
        drop(c, victim), c.table(victim, budget=100)
        time.sleep(2)
        a = c.call("BatchWriteItem", body, 1, {"amz-sdk-invocation-id": str(uuid.uuid4()), "amz-sdk-request": "attempt=1; max=3"})
        print("a new batch, 2 s after the table became ACTIVE:", a)
        kinds.append(a.status)
    return 500 in kinds


def cancelled(c, control):
    c.table("cup", budget=100, key_type="S" if control else "N")
    entry = [add("players", "ada", -10), add("cup", "pool", 10, **({"ConditionExpression": "attribute_exists(pk)"} if control else {}))]
    first = c.transact(entry, "entry")
    print("first:", first)
    assert first.codes
    time.sleep(2)
    return entry


def reason(c, control):
    cancelled(c, control)
    other = c.transact([add("players", "ada", -99)], "entry")
    print("another transaction under its token:", other)
    return other.status == 200


def retry(c, control):
    entry = cancelled(c, control)
    drop(c, "cup"), c.table("cup", budget=100)
    time.sleep(2)
    again = c.transact(entry, "entry")
    print("retry:", again, c.get("players", "ada"))
    return again.status == 200


def case(control):
    with Cluster() as c:
        c.table("players", budget=100)
        return {"batch": batch, "reason": reason, "retry": retry}[sys.argv[1]](c, control)


main(case)
