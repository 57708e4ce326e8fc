"""Checks paged reads and retried writes against a model, while processes fail and partitions split, merge and move.

Each client owns some keys, which it uses as queues, so it knows what every strong Query, Scan and BatchGetItem must give of those.
It hangs up on some writes, and repeats them as an SDK would. At the end the global index must equal the table.
--hot has all clients share two keys, with shared reads and combined writes. --tight lowers the write budgets.
--plant leaves out some writes, to show that the check can fail.
"""
import base64, collections, concurrent.futures, os, random, sys, time, uuid
from decimal import Decimal
from rig import Cluster, N, S, index, main, make_table
from wire import Faults, Wire

HOT, BUDGET, CLIENTS = "--hot" in sys.argv, 80 if "--tight" in sys.argv else 2000, int(os.environ.get("CLIENTS", 16))
seen, wrong = collections.Counter(), []


def B(data): return {"B": base64.b64encode(data).decode()}
def budget(writes): return {"ProvisionedThroughput": {"ReadCapacityUnits": 4000, "WriteCapacityUnits": writes}}
def odd(): return bytes(random.choices([0, 1, 254, 255], k=random.randrange(4)))
def sk(item): return base64.b64decode(item["sk"]["B"])
def key_of(item): return {"pk": item["pk"], "sk": item["sk"]}
def place(item): return item["pk"]["S"], sk(item)


def expect(what, got, wanted):
    seen[what] += 1
    if got != wanted:
        wrong.append("%s: %.400s in place of %.400s" % (what, got, wanted))


def read_all(wire, call, **request):
    items = []
    while True:
        kind, page = wire.insist(call, dict(request, TableName="queues"))
        if kind != "OK":
            return wrong.append("%s was rejected: %s" % (request, page)) or items
        items += page["Items"]
        if "LastEvaluatedKey" not in page:
            return items
        request["ExclusiveStartKey"] = page["LastEvaluatedKey"]


class Client:
    def __init__(self, cluster, number):
        self.wire, self.number, self.prefix, self.model = Wire(cluster), number, bytes([number]), {}

    def some_key(self):
        return S("queue-%d-%d" % (0 if HOT else self.number, random.randrange(2)))

    def some_item(self):
        item = {"pk": self.some_key(), "sk": B(self.prefix + odd()), "v": S(uuid.uuid4().hex * random.choice([1, 1, 1, 2 if HOT else 200]))}
        if random.random() < 0.8:
            item |= {"r": N(Decimal(self.number * 1000 + random.randrange(-20, 20)) / 10), "g": B(b"\0" + odd()[:1])}
        return item

    def send(self, call, request):
        """Makes a few attempts, and more while the outcome is in doubt."""
        request_id, attempts = str(uuid.uuid4()), random.randrange(1, 4)
        if "--plant" in sys.argv and random.random() < 0.02:
            return "OK", {}
        for attempt in range(1, 900):
            kind, answer = self.wire.once(call, request, {"amz-sdk-invocation-id": request_id, "amz-sdk-request": "attempt=%d" % attempt},
                                          timeout=random.choice([0.002, 0.05, 10, 10, 10]))
            seen[kind] += 1
            if kind not in Wire.RETRYABLE or kind == "ProvisionedThroughputExceededException" and attempt >= attempts:
                return kind, answer
            time.sleep(min(0.01 * (attempt - 1), 0.2))
        raise RuntimeError("a write stayed in doubt")

    def write(self):
        items = {place(i): i for i in [self.some_item() for _ in range(random.choice([1, 1, 4]))]}
        if deleting := bool(self.model) and random.random() < 0.45:
            items = dict(sorted(self.model.items(), reverse=random.random() < 0.5)[:len(items)])
        verb, bodies = ("Delete", [{"Key": key_of(i)} for i in items.values()]) if deleting else ("Put", [{"Item": i} for i in items.values()])
        if len(items) == 1:
            kind, answer = self.send(verb + "Item", dict(bodies[0], TableName="queues", ReturnValues="ALL_OLD"))
            if kind == "OK":
                expect("returned item", answer.get("Attributes"), self.model.get(*items))
        elif random.random() < 0.3:
            kind, answer = self.send("TransactWriteItems", {
                "ClientRequestToken": str(uuid.uuid4()), "TransactItems": [{verb: dict(b, TableName="queues")} for b in bodies]})
        else:
            kind, answer = self.send("BatchWriteItem", {"RequestItems": {"queues": [{verb + "Request": b} for b in bodies]}})
        for left in answer.get("UnprocessedItems", {}).get("queues", []):
            seen["unprocessed"] += 1
            del items[place(*left[verb + "Request"].values())]
        for at, item in items.items() if kind == "OK" else []:
            self.model.pop(at) if deleting else self.model.update({at: item})

    def query(self):
        pk, forward, (low, high) = self.some_key(), random.random() < 0.5, sorted([self.prefix + odd(), self.prefix + odd()])
        condition, values, holds = random.choice([
            ("", {}, lambda i: True),
            (" AND begins_with(sk, :a)", {":a": B(low)}, lambda i: sk(i).startswith(low)),
            (" AND begins_with(sk, :a)", {":a": B(self.prefix)}, lambda i: True),
            (" AND sk BETWEEN :a AND :b", {":a": B(low), ":b": B(high)}, lambda i: low <= sk(i) <= high),
            (" AND r BETWEEN :a AND :b", {":a": N(self.number * 100 - 1), ":b": N(self.number * 100 + 2)},
             lambda i: "r" in i and Decimal(i["r"]["N"]) >= self.number * 100 - 1)])
        by_rank = {"IndexName": "rank", "Select": "ALL_ATTRIBUTES"} if " r " in condition else {}
        got = read_all(self.wire, "Query", KeyConditionExpression="pk = :k" + condition, ExpressionAttributeValues={":k": pk, **values},
                       ConsistentRead=True, ScanIndexForward=forward, Limit=random.choice([2, 5, 100]) if condition else 100, **by_rank)
        wanted = [i for i in self.model.values() if i["pk"] == pk and holds(i)]
        expect("Query", self.own(got), sorted(wanted, key=lambda i: (by_rank and Decimal(i["r"]["N"]), sk(i)), reverse=not forward))

    def scan(self):
        total = random.choice([1, 3, 7])
        got = [i for s in range(total) for i in read_all(self.wire, "Scan", ConsistentRead=True, Segment=s, TotalSegments=total, Limit=random.choice([40, 5000]))]
        expect("Scan", sorted(self.own(got), key=place), sorted(self.model.values(), key=place))

    def batch_get(self):
        keys, got = {place(i): key_of(i) for i in [self.some_item() for _ in range(8)]}, []
        left = {"queues": {"Keys": list(keys.values()), "ConsistentRead": True}}
        while left:
            answer = self.wire.insist("BatchGetItem", {"RequestItems": left})[1]
            got, left = got + answer["Responses"]["queues"], answer["UnprocessedKeys"]
        expect("BatchGetItem", sorted(got, key=place), [self.model[k] for k in sorted(keys) if k in self.model])

    def own(self, items):
        return [i for i in items if sk(i).startswith(self.prefix)]

    def run(self, end):
        while time.time() < end and not wrong:
            random.choices([self.write, self.query, self.batch_get, self.scan], [50, 45, 4, 1])[0]()
        return self.model.values()


def case(_):
    with Cluster("--nodes", "4", "--controls", "1", "--ceiling", os.environ.get("CEILING", "150" if HOT else "500"), "--merge-after", "5s") as cluster:
        make_table(cluster.client(), "queues", ("pk", "sk"), {"sk": "B", "r": "N", "g": "B"}, {"share-reads": "on", "combine-writes": "on"} if HOT else {},
                   LocalSecondaryIndexes=[index("rank", "pk", "r", projection="KEYS_ONLY")], GlobalSecondaryIndexes=[index("group", "g", "r") | budget(BUDGET // 2)],
                   **budget(BUDGET))
        end = time.time() + int(os.environ.get("SECONDS_TO_RUN", 120))
        tables = [{"TableName": "queues"}] * 2 + [{"TableName": "queues", "IndexName": "group"}]
        with Faults(cluster, tables, 0.4), concurrent.futures.ThreadPoolExecutor(CLIENTS) as pool:
            wanted = sorted((i for items in pool.map(lambda n: Client(cluster, n).run(end), range(CLIENTS)) for i in items if "g" in i), key=place)
        for _ in range(1 if wrong else 30):
            time.sleep(1)
            if (got := sorted(read_all(Wire(cluster), "Scan", IndexName="group", Limit=50), key=place)) == wanted:
                break
        expect("global index", got, wanted)
    print(dict(seen), "%d wrong" % len(wrong), *wrong[:3], sep="\n")
    return bool(wrong)


main(case)
