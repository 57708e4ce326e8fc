"""Sessions that are renewed as they expire, under every feature at once, against a model, amid faults.

Each thread owns some items under a few shared, hot keys and under keys of its own, so an answer has one right value, but for expiry.
Meanwhile time to live changes its attribute, a global index comes and goes, sharing and combining are switched, and backups are restored.
--calm leaves out the faults. --plant=loss, early, index or backup has the client misbehave, which must be caught.
"""
import base64, collections, os, random, sys, threading, time, uuid
from concurrent.futures import ThreadPoolExecutor
from rig import Cluster, N, S, await_active, index, main, make_table
from wire import Faults, Wire

THREADS, SLOTS, TABLES, DATES = 10, 6, ("sessions", "mirrors"), ("ends", "idles")
PLANT = next((a.split("=")[1] for a in sys.argv if a.startswith("--plant=")), None)
LOCAL = {"by-end": ("ends", ()), "by-rank": ("rank", ("v",))}
GLOBAL = {"by-guild": ("guild", "ends"), "by-rank-alone": ("rank",)}
pick, chance = random.choice, lambda p: random.random() < p
problems, counts = [], collections.Counter()


def problem(*words):
    problems.append(words)
    if len(problems) <= 20:
        print("PROBLEM %.2f" % time.time(), *(str(w)[:500] for w in words), flush=True)


def name_of(table, item): return table, item["pk"]["S"], int(item["sk"]["N"])
def key_of(name): return {"pk": S(name[1]), "sk": N(name[2])}
def version(item): return int(item["v"]["N"])
def only(item, names): return {n: item[n] for n in ("pk", "sk", *names) if n in item}
def order(value): return int(value["N"]) if "N" in value else base64.b64decode(value["B"])


def must(wire, call, request):
    kind, answer = wire.insist(call, request, {"x-heatsink-request-id": str(uuid.uuid4())})
    if kind != "OK":
        raise RuntimeError("%s: %s" % (call, answer))
    return answer


def pages(wire, call, request):
    items, request = [], dict(request)
    while True:
        page = must(wire, call, request)
        items += page["Items"]
        if "LastEvaluatedKey" not in page:
            return items
        request["ExclusiveStartKey"] = page["LastEvaluatedKey"]


class World:
    def __init__(self, cluster):
        self.cluster, self.ending = cluster, threading.Event()
        self.now = {}  # each item as its owner last knew it
        self.states = collections.defaultdict(dict)  # every version that was sent
        self.expiring = {t: [] for t in TABLES}  # [attribute, from, until], for as long as it may have been in force

    def may_have_expired(self, name, item):
        return any(a in item and max(int(item[a]["N"]), int(item["at"]["N"]), since) <= min(time.time(), until)
                   for a, since, until in self.expiring[name[0]])

    def see(self, how, name, got, shown=lambda item: item):
        """Takes a strong answer about an item of the caller's."""
        want = self.now.get(name)
        if got == (want and shown(want)):
            return
        if got is None and self.may_have_expired(name, want):
            counts["expired"] += 1
        else:
            problem(how, name, "got", got, "want", want)
        self.now[name] = got and self.states[name].get(version(got) if "v" in got else 0, want)


class Player:
    def __init__(self, world, number):
        self.world, self.wire, self.v = world, Wire(world.cluster), 0
        self.first, self.keys = number * SLOTS, ["hot-0"] * 4 + ["hot-1"] + ["own-%d-%d" % (number, i) for i in range(3)]

    def names(self, most):
        return list({(pick(TABLES), pick(self.keys), self.first + random.randrange(SLOTS)) for _ in range(random.randint(1, most))})

    def changes(self):
        """Returns attributes to set, and None for those to remove."""
        self.v += 1
        date = lambda: N(int(time.time()) + pick([-3, 0, 0, 1, 1, 2, 4, 3600]))
        makers = {"ends": date, "idles": date, "guild": lambda: S(pick("abc")), "pad": lambda: S("x" * pick([1, 50, 1500, 5000])),
                  "rank": lambda: {"B": base64.b64encode(pick([b"\0", b"\0\0", b"\0\1", b"\xff", b"\xff\xff", b"m"])).decode()}}
        return {"v": N(self.v), "at": N(int(time.time())), **{n: make() if chance(0.8) else None for n, make in makers.items() if chance(0.7)}}

    def state(self, name, base, changes):
        item = {n: v for n, v in {**(base or key_of(name)), **changes}.items() if v}
        self.world.states[name][version(item)] = item
        return item

    def action(self, name):
        """Returns a write that holds only on the item as the model has it, and what it leaves."""
        old, kind, changes = self.world.now.get(name), pick(["Put", "Update", "Update", "Update", "Delete"]), self.changes()
        request = {"TableName": name[0], "Key": key_of(name), "ReturnValuesOnConditionCheckFailure": "ALL_OLD",
                   "ConditionExpression": "v = :was" if old else "attribute_not_exists(pk)"}
        values, new = {":was": old["v"]} if old else {}, None
        if kind == "Put":
            del request["Key"]
            request["Item"] = new = self.state(name, None, changes)
        elif kind == "Update":
            gone = ", ".join("#" + n for n, v in changes.items() if not v)
            request["UpdateExpression"] = "SET " + ", ".join("#%s = :%s" % (n, n) for n, v in changes.items() if v) + (gone and " REMOVE " + gone)
            request["ExpressionAttributeNames"] = {"#" + n: n for n in changes}
            values.update({":" + n: v for n, v in changes.items() if v})
            new = self.state(name, old, changes)
        return kind, {**request, **({"ExpressionAttributeValues": values} if values else {})}, new

    def send(self, call, request):
        """Sends a write until it is decided, and now and then once more."""
        header = {"x-heatsink-request-id": str(uuid.uuid4())}
        kind, answer = self.wire.insist(call, request, header)
        if chance(0.1) and "TransactionConflict" not in str(answer) and (again := self.wire.insist(call, request, header)) != (kind, answer):
            problem("a repeat got another answer", call, answer, again)
        return kind, answer

    def failed(self, how, name, got):
        if got == self.world.now.get(name):
            problem(how, "failed a true condition", name)
        self.world.see(how, name, got)

    def write(self):
        name, = self.names(1)
        call, request, new = self.action(name)
        kind, answer = self.send(call + "Item", {**request, "ReturnValues": "ALL_OLD"})
        if kind == "ConditionalCheckFailedException":
            return self.failed(call, name, answer.get("Item"))
        if kind != "OK" or answer.get("Attributes") != self.world.now.get(name):
            problem(call, name, answer)
        self.world.now[name] = new
        if PLANT == "loss" and chance(0.02):
            must(self.wire, "DeleteItem", {"TableName": name[0], "Key": key_of(name)})

    def transact(self):
        actions = {name: self.action(name) for name in self.names(4)}
        kind, answer = self.send("TransactWriteItems", {"TransactItems": [{k: r} for k, r, _ in actions.values()], "ClientRequestToken": str(uuid.uuid4())})
        if kind == "OK":
            self.world.now.update({name: new for name, (_, _, new) in actions.items()})
            return pick([self.query, self.get_many])(pick(list(actions)))  # before its locks have gone
        for name, reason in zip(actions, answer["CancellationReasons"]):
            if reason["Code"] == "ConditionalCheckFailed":
                self.failed("transaction", name, reason.get("Item"))
            elif reason["Code"] not in ("None", "TransactionConflict"):
                problem("transaction", answer)

    def batch(self):
        news, left = {name: self.state(name, None, self.changes()) if chance(0.8) else None for name in self.names(8)}, {}
        for name, new in news.items():
            left.setdefault(name[0], []).append({"PutRequest": {"Item": new}} if new else {"DeleteRequest": {"Key": key_of(name)}})
        while left:
            left = must(self.wire, "BatchWriteItem", {"RequestItems": left})["UnprocessedItems"]
        self.world.now.update(news)

    def get_many(self, name=None):
        names = list({*self.names(6), name or self.names(1)[0]})
        if chance(0.5):
            kind, answer = self.wire.insist("TransactGetItems", {"TransactItems": [{"Get": {"TableName": n[0], "Key": key_of(n)}} for n in names]})
            for name, got in zip(names, answer["Responses"] if kind != "TransactionCanceledException" else []):
                self.world.see("TransactGetItems", name, got.get("Item"))
            return
        left, found = {}, {}
        for name in names:
            left.setdefault(name[0], {"Keys": [], "ConsistentRead": True})["Keys"].append(key_of(name))
        while left:
            answer = must(self.wire, "BatchGetItem", {"RequestItems": left})
            found.update({name_of(t, i): i for t, items in answer["Responses"].items() for i in items})
            left = answer["UnprocessedKeys"]
        for name in names:
            self.world.see("BatchGetItem", name, found.get(name))

    def query(self, name=None):
        """Reads a whole key, so that other threads ask the same."""
        table, pk, _ = name or self.names(1)[0]
        through, forward, fetch = pick([None, *LOCAL]), chance(0.5), chance(0.3)
        request = {"TableName": table, "KeyConditionExpression": "pk = :p", "ExpressionAttributeValues": {":p": S(pk)},
                   "ConsistentRead": True, "ScanIndexForward": forward, **pick([{}, {}, {"Limit": 20}])}
        sort, shown = "sk", lambda item: item
        if through:
            sort, more = LOCAL[through]
            request.update(IndexName=through, **({"Select": "ALL_ATTRIBUTES"} if fetch else {}))
            shown = lambda item: None if sort not in item else item if fetch else only(item, (sort, *more))
        items = pages(self.wire, "Query", request)
        places = [(order(i[sort]), order(i["sk"])) for i in items]
        if places != sorted(set(places), reverse=not forward):
            problem("out of order", request)
        own = [i for i in items if self.first <= order(i["sk"]) < self.first + SLOTS]
        found = {order(i["sk"]): i for i in own}
        if len(found) < len(own):
            problem("twice", request, own)
        for sk in range(self.first, self.first + SLOTS):
            self.world.see("Query of %s" % through, (table, pk, sk), found.get(sk), shown)

    def run(self):
        while not self.world.ending.is_set():
            step = pick([self.write] * 6 + [self.transact] * 3 + [self.batch, self.get_many, self.query])
            step()
            counts[step.__name__] += 1


def check_indexes(wire, table, label):
    """Compares every index with a table that stands still."""
    described = must(wire, "DescribeTable", {"TableName": table})["Table"]
    for x in described["LocalSecondaryIndexes"] + described["GlobalSecondaryIndexes"]:
        keys, projection = [k["AttributeName"] for k in x["KeySchema"]], x["Projection"]
        shown = lambda i: i if projection["ProjectionType"] == "ALL" else only(i, keys + projection.get("NonKeyAttributes", []))
        for _ in range(30):
            want, got = ([(name_of(table, i), i) for i in items] for items in (
                [shown(i) for i in pages(wire, "Scan", {"TableName": table, "ConsistentRead": True}) if all(k in i for k in keys)],
                pages(wire, "Scan", {"TableName": table, "IndexName": x["IndexName"]})[PLANT == "index":]))
            if len(want) == len(got) and dict(want) == dict(got):
                break
            time.sleep(0.5)
        else:
            problem(label, x["IndexName"], "lacks", [i for i in want if i not in got], "and has", [i for i in got if i not in want])


def watch_index(world):
    """An entry is a state that its item had, and never goes back."""
    wire, latest = Wire(world.cluster), {}
    while not world.ending.wait(0.05):
        table = pick(TABLES)
        for i in pages(wire, "Query", {"TableName": table, "IndexName": "by-guild", "KeyConditionExpression": "guild = :g", "ExpressionAttributeValues": {":g": S(pick("abc"))}}):
            name = name_of(table, i)
            if i != world.states[name].get(version(i)) or version(i) < latest.get(name, 0):
                problem("global index", i, "after version", latest.get(name))
            latest[name] = version(i)


def change_settings(world, db):
    wire = Wire(world.cluster)
    while not world.ending.wait(random.uniform(0, 1.5)):
        table, what = pick(TABLES), pick(["expiry", "index", "tags", "event"])
        described, spans = await_active(db, table), world.expiring[table]
        if what == "expiry":
            if spans and chance(0.5):
                continue
            if spans:
                must(wire, "UpdateTimeToLive", {"TableName": table, "TimeToLiveSpecification": {"AttributeName": spans[-1][0], "Enabled": False}})
                while must(wire, "DescribeTimeToLive", {"TableName": table})["TimeToLiveDescription"]["TimeToLiveStatus"] != "DISABLED":
                    time.sleep(0.02)
                spans[-1][2] = time.time()
            spans.append([pick(DATES), time.time(), float("inf")])
            attribute = spans[-1][0] if PLANT != "early" else "at"
            must(wire, "UpdateTimeToLive", {"TableName": table, "TimeToLiveSpecification": {"AttributeName": attribute, "Enabled": True}})
            if PLANT == "early":
                return
        elif what == "index" and len(described["GlobalSecondaryIndexes"]) == 1:
            must(wire, "UpdateTable", {"TableName": table, "AttributeDefinitions": [{"AttributeName": "rank", "AttributeType": "B"}],
                                       "GlobalSecondaryIndexUpdates": [{"Create": index("by-rank-alone", "rank", include=["idles"])}]})
        elif what == "index" and chance(0.5):
            must(wire, "UpdateTable", {"TableName": table, "GlobalSecondaryIndexUpdates": [{"Delete": {"IndexName": "by-rank-alone"}}]})
        elif what == "tags":
            tags = [{"Key": "heatsink:" + t, "Value": pick(["on", "on", "off"])} for t in ("share-reads", "combine-writes")]
            must(wire, "TagResource", {"ResourceArn": described["TableArn"], "Tags": tags})
        elif what == "event":
            must(wire, "Heatsink.PrepareTable", {"TableName": table, "Keys": [{"pk": S("hot-0")}, {"guild": S("a")}], "Until": time.time() + 5})
        counts[what] += 1


def restore_backups(world, db):
    """A restored item is a state that it had, no older than the backup, and the indexes equal the table."""
    wire = Wire(world.cluster)
    while not world.ending.wait(3):
        table = pick(TABLES)
        before = {name: item for name, item in dict(world.now).items() if name[0] == table and item}
        arn = must(wire, "CreateBackup", {"TableName": table, "BackupName": "now"})["BackupDetails"]["BackupArn"]
        while must(wire, "DescribeBackup", {"BackupArn": arn})["BackupDescription"]["BackupDetails"]["BackupStatus"] != "AVAILABLE":
            time.sleep(0.1)
        copy = "copy-%d" % counts["restores"]
        must(wire, "RestoreTableFromBackup", {"BackupArn": arn, "TargetTableName": copy})
        await_active(db, copy)
        for i in pages(wire, "Scan", {"TableName": copy, "ConsistentRead": True}):
            name = name_of(table, i)
            if i != world.states[name].get(version(i)) or version(i) - 5 * (PLANT == "backup") < version(before.get(name, i)):
                problem("restored", i, "though it had been", before.get(name))
        check_indexes(wire, copy, "restored")
        must(wire, "DeleteTable", {"TableName": copy})
        counts["restores"] += 1


def check_end(world):
    wire = Wire(world.cluster)
    for table in TABLES:
        scan = lambda: {name_of(table, i): i for i in pages(wire, "Scan", {"TableName": table, "ConsistentRead": True})}
        attribute, deadline = world.expiring[table][-1][0] if world.expiring[table] else None, time.time() + 40
        while (due := [i for i in scan().values() if attribute in i and order(i[attribute]) < time.time() + 10]) and time.time() < deadline:
            time.sleep(1)
        if due:
            problem("never expired", attribute, due)
        found = scan()
        for name in {n for n in world.now if n[0] == table} | set(found):
            world.see("last Scan", name, found.get(name))
        check_indexes(wire, table, "at the end")
        for _ in range(40):
            if (count := must(wire, "DescribeTable", {"TableName": table})["Table"]["ItemCount"]) == len(found):
                break
            time.sleep(1)
        else:
            problem("ItemCount is", count, "of", len(found))


def case(_):
    with Cluster("--nodes", "4", "--controls", "1", "--ceiling", os.environ.get("CEILING", "500"), "--merge-after", "10s") as cluster:
        db, world = cluster.client(retries={"max_attempts": 12}), World(cluster)
        for table in TABLES:
            make_table(db, table, ("pk", "sk"), {"sk": "N", "ends": "N", "rank": "B", "guild": "S"}, {"partitions": 2},
                       LocalSecondaryIndexes=[index("by-end", "pk", "ends", projection="KEYS_ONLY"), index("by-rank", "pk", "rank", include=["v"])],
                       GlobalSecondaryIndexes=[index("by-guild", *GLOBAL["by-guild"])])
        shaped = [{"TableName": t, **more} for t in TABLES for more in ({}, {}, {"IndexName": "by-guild"})]
        with ThreadPoolExecutor(THREADS + 3) as pool, Faults(cluster, shaped, 1e6 if "--calm" in sys.argv else 1.5):
            work = [pool.submit(Player(world, n).run) for n in range(THREADS)]
            work += [pool.submit(watch_index, world), pool.submit(change_settings, world, db), pool.submit(restore_backups, world, db)]
            for w in work:
                w.add_done_callback(lambda w: w.exception() and world.ending.set())
            world.ending.wait(float(os.environ.get("SECONDS_TO_RUN", 120)))
            world.ending.set()
            for w in work:
                w.result()
        check_end(world)
        print(dict(counts), len(problems), "problems")
        return bool(problems)


main(case)
