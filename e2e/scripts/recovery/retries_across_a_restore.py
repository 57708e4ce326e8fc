"""Writes of every kind are made, and their tables are deleted and restored to a later second, as the runbook says. Each is then sent again under its ID.

It must get its first answer, and change nothing. Writes that came after that second must apply anew. --control restores nothing."""
from rig.pasts import *


def run():
    c = Site(cflags=QUICK); recovery, tables, sent = Recovery(c), ["one", "two"], []
    for t in tables: c.create(t, budget=1000, tags={"heatsink:partitions": "2", "heatsink:combine-writes": "on"}); recovery.turn(t)
    recovery.reach(*tables)

    def at(t, key): return dict(TableName=t, Key=dict(pk=S(key)))
    def add(t, key, **more): return dict(at(t, key), UpdateExpression="ADD n :one", ExpressionAttributeValues={":one": N(1)}, **more)
    def put(t, key, n): return dict(TableName=t, Item=dict(pk=S(key), n=N(n)))
    def absent(t, key): return dict(at(t, key), ConditionExpression="attribute_not_exists(pk)")
    def answer(op, id, body):
        try: return c.call(op, _id=id, **body)
        except Err as e: return str(e)
    def send(name, op, **body): id = new_id(); sent.append((name, op, id, body, answer(op, id, body)))
    def transact(name, *actions): send(name, "TransactWriteItems", ClientRequestToken=new_id(), TransactItems=list(actions))

    send("update", "UpdateItem", **add("one", "a", ReturnValues="ALL_NEW"))
    send("delete", "DeleteItem", **at("one", "a"), ReturnValues="ALL_OLD"); c.call("PutItem", **put("one", "a", 7))
    send("batch", "BatchWriteItem", RequestItems={t: [dict(PutRequest=dict(Item=put(t, "b", 1)["Item"]))] for t in tables}); c.call("PutItem", **put("one", "b", 7))
    pmap(lambda _: send("combined", "UpdateItem", **add("one", "hot", ReturnValues="UPDATED_NEW")), range(100))
    for i in range(4):
        transact("across tables", dict(Update=add("one", f"c{i}")), dict(Update=add("two", f"c{i}")))
        transact("in one table", dict(Update=add("one", f"d{i}")), dict(Update=add("one", f"e{i}")))
        for a, b in (tables, tables[::-1], ["one", "one"]):
            for turn in (1, -1):
                transact("with a check", *[dict(ConditionCheck=absent(a, f"f{i}")), dict(Update=add(b, f"g{i}{a}{turn}"))][::turn])
                transact("with a needless delete", *[dict(Delete=at(a, f"f{i}")), dict(Update=add(b, f"h{i}{a}{turn}"))][::turn])
    send("needless delete", "DeleteItem", **at("one", "i")); c.call("PutItem", **put("one", "i", 7))
    c.call("PutItem", **put("one", "j", 1)); send("needless put", "PutItem", **put("one", "j", 1)); c.call("PutItem", **put("one", "j", 7))
    send("failed condition", "UpdateItem", **add("one", "k", ConditionExpression="attribute_exists(pk)")); c.call("PutItem", **put("one", "k", 7))
    transact("cancelled", dict(Update=add("one", "l", ConditionExpression="attribute_exists(pk)")), dict(Update=add("two", "l"))); c.call("PutItem", **put("one", "l", 7))
    second = recovery.reach(*tables)
    if not CONTROL:
        send("later", "UpdateItem", **add("one", "m")); transact("later", dict(Update=add("one", "n")), dict(Update=add("two", "n"))); recovery.reach(*tables)
    def everything(): return {(t, i["pk"]["S"]): i["n"]["N"] for t in tables for i in c.scan(t)}
    before, wrong = everything(), []
    if not CONTROL:
        for t in tables: c.drop(t)
        log(c.must("restore-all", "--at", date(second)))
    for name, op, id, body, first in sent:
        if (again := answer(op, id, body)) != first: wrong.append(f"{name}: {first}, and then {again}")
    after = everything()
    wrong += [f"{key} was {before.get(key)}, and is {after.get(key)}" for key in sorted({*before, *after}) if before.get(key) != after.get(key)]
    for line in wrong: log("WRONG", line)
    return wrong


main(run)
