"""Repeats transactions and batches through two routers while things go wrong, and judges the record with check.py.

Arguments, in any mix: kills, reshapes, tables (one is deleted and made again), backups, large (items), upgrade (from $OLD_BIN)."""
import collections, itertools, random
from common import *
from check import check, decided, denied

SECONDS = int(os.environ.get("SECONDS_OF_LOAD", 50))
TABLES = ["plain", "plain", "combined", "combined", "indexed", "tight"]
calls, serial, stop, whole = [], itertools.count(), threading.Event(), threading.Event()


def log_of(item):
    return [v["S"] for v in item.get("log", {"L": []})["L"]]


def attempt(c, t, impatient=False):
    a = {"start": time.time(), "router": random.randrange(2)}
    if impatient:
        c.local.__dict__.clear()
    got = c.call("BatchWriteItem" if t["batch"] else "TransactWriteItems", t["body"], a["router"], own_id(t["id"]), random.uniform(.001, .01) if impatient else 7)
    if impatient:
        c.local.__dict__.clear()
    a.update(end=time.time(), kind=got.kind, note=got.refusal or got.body.get("message", "")[:90], reasons=got.body.get("CancellationReasons", []),
             left=[f"{n}/{e['PutRequest']['Item']['pk']['S']}" for n, es in got.body.get("UnprocessedItems", {}).items() for e in es])
    for k, r in zip(t["keys"], a["reasons"]):
        item = r.pop("Item", None)
        if k.startswith("passing/"):
            r.pop("Message", None)
        elif item:
            r["log"] = log_of(item)
    t["tries"].append(a)
    return a


def action(key, name):
    table, pk = key.split("/")
    common = {"TableName": table, "Key": {"pk": S(pk)}, "ReturnValuesOnConditionCheckFailure": random.choice(["ALL_OLD", "ALL_OLD", "NONE"])}
    values, dice = {}, random.random()
    if dice < .6:
        common["ConditionExpression"], values[":no"] = "g <> :no", S(random.choice("abc"))
    if dice < .1:
        return {"ConditionCheck": {**common, "ExpressionAttributeValues": values}}
    pad = "large" in sys.argv and random.random() < .15  # which makes routers ask for prices
    values.update({":p": S("x" * 9000)} if pad else {})
    values.update({":e": {"L": []}, ":me": {"L": [S(name)]}, ":g": S(random.choice("abc"))})
    return {"Update": {**common, "ExpressionAttributeValues": values, "ExpressionAttributeNames": {"#l": "log"},
                       "UpdateExpression": "SET #l = list_append(if_not_exists(#l, :e), :me), g = :g" + ", h = nowhere" * (dice > .98) + ", filler = :p" * pad}}


def new_call():
    name = f"t{next(serial)}"
    t = {"id": name, "batch": random.random() < .2, "whole": whole.is_set(), "tries": []}
    tables = random.choices(TABLES, k=random.randint(1, 5)) + ["passing"] * ("tables" in sys.argv and random.random() < .4)
    random.shuffle(tables)
    if t["batch"]:
        t["keys"] = writes = [f"{n}/{name}-{i}" for i, n in enumerate(tables)]
        t["body"] = {"RequestItems": {n: [{"PutRequest": {"Item": {"pk": S(k.split("/")[1]), "log": {"L": [S(name)]}}}} for k in writes if k.startswith(n)] for n in tables}}
    else:
        t["keys"] = list({f"{n}/{int(time.time() / 2)}-{random.randrange(random.choice([2, 20]))}" for n in tables})
        actions = [action(k, name) for k in t["keys"]]
        t["body"], writes = {"TransactItems": actions, "ClientRequestToken": name}, [k for k, a in zip(t["keys"], actions) if "Update" in a]
    t["writes"] = [k for k in writes if not k.startswith("passing/")]
    calls.append(t)
    return t


def client(c):
    old = []
    while not stop.is_set():
        t, dice = new_call(), random.random()
        if dice < .3:
            for thread in [spawn(attempt, c, t) for _ in range(3)]:
                thread.join()
        elif dice < .5:
            attempt(c, t, True)
        for _ in range(12):
            a = attempt(c, t)
            if decided(a) or denied(a):
                break
            time.sleep(.05)
        if decided(a):
            old.append(t)
            lasting = [k for k in t["keys"] if not k.startswith("passing/")]
            if not t["batch"] and t["whole"] and random.random() < .3:
                got = c.transact([add(*random.choice(lasting).split("/")), add("plain", "other" + t["id"])], t["id"], random.randrange(2))
                t["reuse"] = "conflict" if "TransactionConflict" in got.codes else got.kind
        if old:
            attempt(c, random.choice(old[-random.choice([1, 10, 1000]):]))


def kills(c):
    time.sleep(random.uniform(.5, 2))
    p = random.choice(c.nodes + c.routers)
    if random.random() < .4:
        c.signal(p, signal.SIGSTOP)
        time.sleep(random.uniform(.3, 3))
        c.signal(p, signal.SIGCONT)
    else:
        replace(c, p, sig=random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]), down=random.random())
        assert ready(p)


def reshapes(c):
    at = {"TableName": random.choice(TABLES), "AtHash": f"{random.randrange(1, 4) << 62:016x}"}
    c.call(random.choice(["Heatsink.SplitPartition", "Heatsink.MergePartitions"]), at, headers=own_id())
    time.sleep(.1)


def tables(c):
    c.call("CreateTable", {"TableName": "passing", "BillingMode": "PAY_PER_REQUEST", "KeySchema": [{"AttributeName": "pk", "KeyType": "HASH"}],
                           "AttributeDefinitions": [{"AttributeName": "pk", "AttributeType": "S"}], "Tags": [{"Key": "heatsink:partitions", "Value": "1"}]}, headers=own_id())
    time.sleep(random.uniform(2, 4))
    c.call("DeleteTable", {"TableName": "passing"}, headers=own_id())
    while c.call("DescribeTable", {"TableName": "passing"}).body.get("Table", {}).get("TableStatus") == "DELETING":
        time.sleep(.05)
    time.sleep(random.choice([0, .5]))


def backups(c):
    c.call("CreateBackup", {"TableName": random.choice(TABLES), "BackupName": f"backup{next(serial)}"}, headers=own_id())
    time.sleep(.7)


def repeat(fault, c):
    while not stop.is_set():
        fault(c)


def read_all(c):
    items = {}
    for n in set(TABLES):
        page = {}
        while True:
            got = c.must("Scan", {"TableName": n, "ConsistentRead": True, "Limit": 500, **page}, patience=60)
            items.update({f"{n}/{it['pk']['S']}": log_of(it) for it in got["Items"]})
            if "LastEvaluatedKey" not in got:
                break
            page = {"ExclusiveStartKey": got["LastEvaluatedKey"]}
    return items


def case(_):
    upgrading, errors = "upgrade" in sys.argv, []
    threading.excepthook = lambda e: (errors.append(e), threading.__excepthook__(e))
    with (old_cluster if upgrading else Cluster)("--ceiling", os.environ.get("CEILING", "1000"), nodes=4) as c:
        c.table("plain", 4, 4000)
        c.table("tight", 2, 100)
        c.table("indexed", 2, 2000, attributes=[{"AttributeName": "g", "AttributeType": "S"}], GlobalSecondaryIndexes=[{
            "IndexName": "by-g", "KeySchema": [{"AttributeName": "g", "KeyType": "HASH"}], "Projection": {"ProjectionType": "ALL"},
            "ProvisionedThroughput": {"ReadCapacityUnits": 100, "WriteCapacityUnits": 300}}])
        c.table("combined", 2, 4000, tags={"combine-writes": "on"})
        if not upgrading:
            whole.set()
        threads = [spawn(client, c) for _ in range(int(os.environ.get("CLIENTS", 24)))]
        threads += [spawn(repeat, f, c) for f in (reshapes, tables, backups) if f.__name__ in sys.argv]
        if upgrading:
            for p in random.sample(c.procs, len(c.procs)):
                kills(c) if "kills" in sys.argv else time.sleep(2)
                upgrade(c, [p])
            time.sleep(3)
            finish(c, 90)
            time.sleep(3)
            whole.set()
        if "kills" in sys.argv:
            threads.append(spawn(repeat, kills, c))
        time.sleep(SECONDS / (3 if upgrading else 1))
        stop.set()
        for thread in threads:
            thread.join()
        crashes = [p["name"] for p in c.procs if not c.alive(p)] + logged(c, "panic|invariant")
        print("crashes:", crashes[:5])
        items = read_all(c)
    assert not errors
    print(len(calls), "calls;", dict(collections.Counter(a["kind"] for t in calls for a in t["tries"])))
    print("reused tokens:", dict(collections.Counter(t["reuse"] for t in calls if "reuse" in t)))
    print("unknown:", dict(collections.Counter((t["batch"], a["note"]) for t in calls for a in t["tries"] if a["kind"] == "InternalServerError")))
    broken = collections.defaultdict(list)
    for name, t in check(calls, items):
        broken[name].append(t)
    for name, ts in broken.items():
        print("BROKEN:", name, len(ts))
        for t in sorted(ts, key=lambda t: len(t["tries"]))[:3]:
            print(" ", t["id"], "batch" * t["batch"], "level 4:", t["whole"], {k: items.get(k, []).count(t["id"]) for k in t["keys"]})
            for a in t["tries"]:
                print(f"    {a['start'] % 1000:.3f}-{a['end'] % 1000:.3f} router {a['router']}", a["kind"], a["note"][:40], a["left"], [(r["Code"], len(r.get("log", []))) for r in a["reasons"]])
    return bool(broken or crashes)


main(case)
