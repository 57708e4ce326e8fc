"""A crowd puts, updates and deletes one announced item, with writes that fail or change nothing among them, alone and in transactions.
Each answer tells what its write replaced. The records must be just those changes, in one chain."""
from concurrent.futures import ProcessPoolExecutor
from rig.records import *


def member(c, end):
    ledger, changes, at = Ledger(c), [], dict(TableName="cups", Key=dict(pk=S("cup")), ReturnValues="ALL_OLD")
    while time.time() < end:
        kind, w, new = random.random(), S(uuid.uuid4().hex), None
        if kind < .1: answer = ledger.write("DeleteItem", **at)
        elif kind < .2: answer = ledger.write("PutItem", TableName="cups", Item=(new := dict(pk=S("cup"))), ReturnValues="ALL_OLD")
        elif kind < .3: answer = ledger.write("PutItem", TableName="cups", Item=(new := fresh("cup", random.choice([10, 300, 3000]))), ReturnValues="ALL_OLD")
        elif kind < .45:
            item = fresh("cup", 20)
            ledger.write("TransactWriteItems", ClientRequestToken=new_id(), TransactItems=[{"Put": dict(TableName="cups", Item=i)} for i in (item, fresh(w["S"], 0))])
            changes.append(("unknown", item)); continue
        else:
            name = random.choice("axz")
            answer = ledger.write("UpdateItem", **at, UpdateExpression=f"SET {name} = :w", ConditionExpression="attribute_not_exists(z)", ExpressionAttributeValues={":w": w})
            if answer is None: continue
            new = {**answer.get("Attributes", at["Key"]), name: w}
        if answer.get("Attributes") != new: changes.append((answer.get("Attributes"), new))
    return changes


def team(end): return sum(pmap(lambda _: member(c, end), range(24), 24), [])


def run():
    global c
    c = Site(routers=2, cflags=["--ceiling", "2000"])
    stream = Stream.create(c, "cups", budget=8000, tags={"heatsink:stream-shards": "1"})
    c.call("Heatsink.PrepareTable", TableName="cups", Keys=[dict(pk=S("cup"))], Until=int(time.time()) + 3600)
    with ProcessPoolExecutor(2) as pool:
        crowd, live = pool.map(team, [time.time() + 10] * 2), Consumer(stream).follow()
        for n in [] if CONTROL else c.named("n"): time.sleep(2); c.kill(n); c.start(n); c.ready(n)
        changes = sum(crowd, [])
    items = len(c.scan("cups"))
    records = [r["dynamodb"] for r in live.finish().records if r["dynamodb"]["Keys"]["pk"] == S("cup")]
    got, blind = [(r.get("OldImage"), r.get("NewImage")) for r in records], {new["w"]["S"]: new for old, new in changes if old == "unknown"}
    if PLANT: plant(got)
    combined = sum(int(b["SequenceNumber"][:20]) - int(a["SequenceNumber"][:20]) == 1 for a, b in zip(records, records[1:]))
    log(len(changes), "changes,", len(got), "records,", combined, "of them a microsecond after the last;", items, "items")
    chained = all(a[1] == b[0] for a, b in zip([(None, None)] + got, got))
    same = canon(changes) == canon(("unknown", new) if new and blind.get(new.get("w", {}).get("S")) == new else (old, new) for old, new in got)
    log("in one chain:", chained, "the same as the changes:", same)
    return not (chained and same and len(live.records) - len(records) == len(blind) and Consumer(stream).catch_up().records == live.records)


main(run)
