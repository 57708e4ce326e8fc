"""floods_refuse_players.py CASE [--control]: plays one shape of load, with no fault. --control leaves the trigger out."""
import os, sys
from rig.streams import *
from concurrent.futures import ThreadPoolExecutor

T, CASES, WHOLE, ONE = "games", {}, {"partitions": 1, "reshape": "off"}, {"N": "1"}


def case(f):
    CASES[f.__name__.replace("_", "-")] = f


def setting(name, default): return type(default)(os.environ.get(name, default))
def took(row): return row["done"] - row["sent"]
def transact(name, actions, rate=0, **more): return stream(name, "TransactWriteItems", {"TransactItems": actions}, rate, **more)
def putting(k, s, size): return {"Put": {"TableName": T, "Item": {**key(k, s), "v": S(f"<p{size}>")}}}
def announce(c, prefix): c.call("PrepareTable", TableName=T, KeyPrefixes=[prefix], Until=time.time() + 3600)


def rebudget(c, table, read, write):
    c.call("UpdateTable", TableName=table, ProvisionedThroughput=units(read, write))
    c.active(table)


def indexed(c, name, budget):
    c.table(name, 100, budget, WHOLE, sort=True, attrs=["r"], LocalSecondaryIndexes=[{"IndexName": "by-rank", "Projection": {"ProjectionType": "ALL"},
            "KeySchema": [{"AttributeName": "k", "KeyType": "HASH"}, {"AttributeName": "r", "KeyType": "RANGE"}]}])


def swap(table, k, s, value, compare=True):
    return {"TableName": table, "Key": key(k, s), "UpdateExpression": "SET v = :v ADD n :n", "ExpressionAttributeValues": {":v": S(value), ":n": ONE},
            **({"ConditionExpression": "v = :v"} if compare else {})}


def insist(c, op, **fields):
    for _ in range(20):
        if "ConsumedCapacity" in (answer := c.call(op, False, ReturnConsumedCapacity="TOTAL", **fields)):
            return answer["ConsumedCapacity"]
        time.sleep(1)
    raise RuntimeError(answer)


@case
def prices(c):
    """Each kind of action, on a budget so small that it is quoted, must cost twice what it does alone. --control has a larger one."""
    old, rank = "x" * 3800, {"r": S("1")}
    update = lambda text, value: lambda t, k: ("Update", {"TableName": t, "Key": key(k, "a"), "UpdateExpression": text, "ExpressionAttributeValues": {":v": S(value)}})
    shapes = {
        "put": lambda t, k: ("Put", {"TableName": t, "Item": {**key(k, "a"), "v": S("y" * 6000), **rank}}),
        "leave": lambda t, k: ("Put", {"TableName": t, "Item": key(k, "a")}),
        "delete": lambda t, k: ("Delete", {"TableName": t, "Key": key(k, "a")}),
        "grow": update("SET w = :v", old), "shrink": update("SET v = :v", "y"), "move": update("SET r = :v", "2"),
        "swap": lambda t, k: ("Update", swap(t, k, "a", old)),
    }

    def wrong(name):
        table, shape = "t-" + name, shapes[name]
        indexed(c, table, 400 if CONTROL else 50)
        for k in ("lone", "cup1", "cup2"):
            c.store(table, k, len(old), "a", **rank)
        time.sleep(4)
        kind, alone = shape(table, "lone")
        due = 4 * insist(c, kind + "Item", **alone)["CapacityUnits"]
        time.sleep(1)
        paid = insist(c, "TransactWriteItems", TransactItems=[dict([shape(table, k)]) for k in ("cup1", "cup2")])[0]["CapacityUnits"]
        print(f"{name}: {paid} of {due}\n", end="")
        return paid != due
    with ThreadPoolExecutor(len(shapes)) as pool:
        return any(list(pool.map(wrong, shapes)))


@case
def swaps(c):
    """Transactions compare and swap two values of 3.8 KB under a local index, as fast as they may. --control doesn't compare."""
    budget, items = setting("BUDGET", 40), setting("ITEMS", 2)
    indexed(c, T, 5000)
    for i in range(20 * items):
        c.store(T, f"p{i // items}", 3800, str(i % items), r=S("1"))
    price = 2 * items * insist(c, "UpdateItem", **swap(T, "p0", "0", "x" * 3800, not CONTROL))["CapacityUnits"]
    rebudget(c, T, 100, budget)
    rows = c.play(22, [transact("swaps", [{"Update": swap(T, "p<s>" if i else "p<c20>", str(i), "<p3800>", not CONTROL)} for i in range(items)], Workers=1)])
    show(rows)
    share = peak(rows["swaps"]) * price / 10 / min(budget, 500)
    print(f"at {price} units each, {share:.0%} of the limit in 10 s")
    return share > 1.1


@case
def announced_flood(c):
    """100 transactions a second put two items into five announced keys, far over the budget, through pools that players share. --control makes them too small to pay first."""
    budget, kib = setting("BUDGET", 100), 1 if CONTROL else setting("KIB", 4)
    c.table(T, 100, budget, WHOLE, sort=True)
    announce(c, "cup")
    time.sleep(4)
    flood = transact("flood", [putting("cup<r5>", "a<u>", 1024 * kib - 200), putting("cup<r5>", "b<u>", 1024 * kib - 200)], setting("RATE", 100), From=2)
    rows = c.play(16, [flood, put("new players", T, "p<u>", budget / 10 if budget < 200 else 20, s="a"), get("readers", T, "q<r60>", 20, s="a")], pools=setting("POOLS", 2))
    show(rows)
    slow, players = sum(took(r) > 0.5 for r in refused(rows["flood"])), rows["new players"] + rows["readers"]
    harmed, share = sum(r["status"] != 200 or took(r) > 0.5 for r in players), peak(rows["flood"]) * 4 * kib / 10 / budget
    print(f"{slow} refusals took over 0.5 s; {harmed} of {len(players)} players' calls were refused or took as long; {share:.0%} of the budget in 10 s")
    return slow > 20 or harmed > 5 or share > 1.1


@case
def announced_counter(c):
    """Within all limits, each transaction stores a replay of 32 KiB and counts it in one announced item. --control stores 24 KiB."""
    c.table(T, 100, 20000, {"partitions": 48}, sort=True)
    announce(c, "cup")
    time.sleep(5)
    rows = c.play(12, [transact("results", [putting("p<u>", "a", (24 if CONTROL else 32) * 1024 - 200), {"Update": add(T, "cup", "count")}], setting("RATE", 60)),
                       stream("cheers", "UpdateItem", add(T, "cup", "count"), setting("CHEERS", 800))])
    show(rows)
    count = int(c.call("GetItem", TableName=T, Key=key("cup", "count"), ConsistentRead=True)["Item"]["n"]["N"])
    statuses = collections.Counter(r["status"] for some in rows.values() for r in some)
    print("counted", count, dict(statuses))
    return not 0 <= count - statuses[200] <= statuses[500] + statuses[0] or len(refused(rows["results"])) > len(rows["results"]) / 50


@case
def large_items(c):
    """One key's ten items of 40 KB are asked for in turn, 30 times a second, by SHAPE: updates, transactions, or mixed with updates of a small one. --control sends no flood."""
    shape, budget = setting("SHAPE", "updates"), 400
    c.table(T, 100, 2000, WHOLE, sort=True)
    for i in range(10):
        c.store(T, "cup", 40800, str(i))
    rebudget(c, T, 100, budget)
    time.sleep(3)
    large = add(T, "cup", "<c10>")
    flood = [transact("flood", [{"Update": large}, putting("r<u>", "a", 0)], 30, From=2) if shape == "transactions" else stream("flood", "UpdateItem", large, 30, From=2)]
    flood += [stream("small", "UpdateItem", add(T, "cup", "small"), 30, From=2)] * (shape == "mixed")
    players = [put("new players", T, "p<u>", 30, s="a"), put("returning players", T, "q<r60>", 30, s="a")]
    rows = c.play(14, players + flood * (not CONTROL))
    show(rows)
    share = peak(rows["flood"]) * (82 if shape == "transactions" else 40) / 10 / budget
    print(f"the flood had {share:.0%} of the budget; {sum(took(r) > 0.5 for r in rows['flood'])} of its calls took over 0.5 s")
    return max([unserved(rows, s) for s in players]) > 0.01 or share > 1.1


def batch_get(name, k, items, rate, table=T, **more):
    keys = [key(k if i == 0 else k.split("<")[0] + "<s>", f"slot{i}") for i in range(items)]
    return stream(name, "BatchGetItem", {"RequestItems": {table: {"Keys": keys, "ConsistentRead": True}}}, rate, Keep=True, Items=items, Burst=1, **more)


def unserved(rows, s):
    """Prints and returns the part of a stream's items that were refused."""
    items, some = s.get("Items", 1), rows[s["Name"]]
    left = lambda r: items if r["status"] != 200 else sum(len(t["Keys"]) for t in json.loads(r.get("answer", "{}")).get("UnprocessedKeys", {}).values())
    lost = sum(map(left, some))
    print(f"{s['Name']}: {lost} of {items * len(some)} items refused, {sum(took(r) > 0.5 for r in some)} calls over 0.5 s")
    return lost / items / len(some)


@case
def batch_flood(c):
    """KEYS keys are read in batches of ITEMS, at 2.5 times the budget. Only the players are judged. Some of them read OWN items at once."""
    c.table(T, 400, 100, sort=True)
    items = setting("ITEMS", 100)
    players = [get("new players", T, "p<u>", 30, s="a"), get("returning players", T, "q<r60>", 30, s="a"), batch_get("players' batches", "r<u>", setting("OWN", 20), 1)]
    rows = c.play(16, players + [batch_get("flood", f"cup<c{setting('KEYS', 15)}>", items, 1000 / items, From=3)] * (not CONTROL))
    show(rows)
    return max([unserved(rows, s) for s in players]) > 0.01 or sum(took(r) > 0.5 for s in players for r in rows[s["Name"]]) > 5


@case
def calm_batches(c):
    """In each table new players read 100 items of their own, evenly, at 70% of its budget. No item may be refused. --control reads 16."""
    items, streams = 16 if CONTROL else 100, []
    for budget in (30, 32, 35, 40, 100, 400):
        c.table(f"b{budget:03}", budget, 10, sort=True)
        streams.append(batch_get(f"budget {budget:3}", "p<u>", items, 0.7 * budget / items, f"b{budget:03}"))
    time.sleep(3)
    rows = c.play(32, streams)
    show(rows)
    return any([unserved(rows, s) for s in streams])


@case
def both_budgets(c):
    """Pools send three times the write budget, and batches of reads within the read budget. Neither those nor a quiet table may suffer. --control sends no reads."""
    c.table(T, 300, 300, {"partitions": setting("PARTITIONS", 6)}, sort=True)
    c.table("quiet", 200, 200)
    time.sleep(3)
    items = setting("ITEMS", 100)
    reads = batch_get("reads", "r<u>", items, setting("READS", 270) / items)
    rows = c.play(16, [put("quiet", "quiet", "p<u>", 50), put("puts", T, "p<u>", 900, s="a", From=3)] + [reads] * (not CONTROL), pools=4)
    show(rows)
    return not CONTROL and unserved(rows, reads) > 0.02 or max(map(took, rows["quiet"])) > 1.5


main(CASES[sys.argv[1]])
