"""held.py [CASE...]: a write's first attempt is held up, and its retry is rejected for its key. After CASE, the table is made again with keys that fit.

The held attempt must not be stored (P8). In the case "fast" it is dated a minute ahead. --plant=id gives it another ID."""
from rig import *

CASES = "split merge restart twice flood".split()


def uuid7():
    return str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))


def writes(table):
    key = lambda: dict(pk=N(random.getrandbits(60)))
    yield "PutItem", dict(TableName=table, Item=key())
    yield "UpdateItem", dict(TableName=table, Key=key(), UpdateExpression="SET a = :a", ExpressionAttributeValues={":a": N(1)})
    yield "BatchWriteItem", dict(RequestItems={table: [dict(PutRequest=dict(Item=key())) for _ in range(3)]})
    yield "TransactWriteItems", dict(TransactItems=[dict(Put=dict(TableName=table, Item=key()))])
    yield "TransactWriteItems", dict(TransactItems=[dict(Put=dict(TableName=table, Item=key()))], ClientRequestToken=uuid7())


def play(c, case):
    table, held, told = case + "-table", [], []
    c.create(table, budget=50, tags=WHOLE)
    reshape = lambda op: c.call(f"Heatsink.{op}", TableName=table, AtHash="8000000000000000")
    if case == "merge":
        reshape("SplitPartition")
    for make, headers in (new_id, sdk), (new_id, lambda id, _: own(id)), (uuid7, lambda id, _: own(id)):
        for op, body in writes(table):
            id = make()
            held.append(sign(op, body, headers(new_id() if PLANT else id, 1), skew=60 * (case == "fast")))
            told.append(send(c, sign(op, body, headers(id, 3))).kind)
    assert set(told) == {"ValidationException", "TransactionCanceledException"}, told
    if case in ("split", "merge"):
        reshape("SplitPartition" if case == "split" else "MergePartitions")
    elif case == "restart":
        for step in c.kill, c.start, c.ready:
            pmap(step, ["n0", "n1", "n2", "c0"])
    elif case == "twice":
        c.drop(table), c.create(table)
    elif case == "flood":
        paced(240, 25, lambda: put_item(c, table, dict(pk=N(1))))
    c.drop(table)
    c.call("CreateTable", TableName=table, KeySchema=ks("pk"), AttributeDefinitions=[dict(AttributeName="pk", AttributeType="N")], ProvisionedThroughput=tp(200))
    c.active(table)
    late, found = count(send(c, attempt, "r1").kind for attempt in held), c.scan(table)
    c.call("PutItem", _t=5, TableName=table, Item=dict(pk=N(0)))
    log(case, late, "stored:", len(found))
    return bool(found)


def run():
    c = Cluster(3, 1, 2)
    return any([play(c, case) for case in ARGS or CASES])


main(run)
