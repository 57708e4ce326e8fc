"""Starts a cluster, plays streams of requests at it with tools/load, and counts the answers."""
from rig.launch import *

OPERATOR = {"DescribePartitions", "LocateKeys", "SplitPartition", "MergePartitions", "PrepareTable"}


def key(k, s=None): return {"k": S(k), **({"s": S(s)} if s else {})}
def stream(name, op, body, rate=0, **more): return {"Name": name, "Op": op, "Body": json.dumps(body), "Rate": rate, **more}
def put(name, table, k, rate, size=0, s=None, attrs={}, **more):
    return stream(name, "PutItem", {"TableName": table, "Item": {**key(k, s), "v": S(f"<p{size}>"), **attrs}}, rate, **more)
def get(name, table, k, rate, s=None, strong=True, **more):
    return stream(name, "GetItem", {"TableName": table, "Key": key(k, s), "ConsistentRead": strong}, rate, **more)
def add(table, k, s=None):
    return {"TableName": table, "Key": key(k, s), "UpdateExpression": "ADD n :n", "ExpressionAttributeValues": {":n": {"N": "1"}}}
def query(name, table, k, rate, fields={}, **more):
    return stream(name, "Query", {"TableName": table, "KeyConditionExpression": "k = :k", "ExpressionAttributeValues": {":k": S(k)}, **fields}, rate, **more)


class Cluster(Dev):
    def __init__(self, *flags):
        super().__init__(*flags)
        self.routers, self.nodes, self.load = self.addresses("router"), {p["address"]: p for p in self.members("node")}, tool("load", self.dir)

    def call(self, op, must=True, **fields):
        answer = Connections().call(self.routers[0], "Heatsink." * (op in OPERATOR) + op, fields, own(), 30, key=self.key)
        assert answer.ok or answer.status and not must, (op, answer)
        return answer.body

    def table(self, name, read, write, tags={}, sort=False, attrs=(), **more):
        names = ["k"] + ["s"] * sort
        if tags:
            more["Tags"] = own_tags(tags)
        self.call("CreateTable", TableName=name, ProvisionedThroughput=units(read, write),
                  KeySchema=[{"AttributeName": n, "KeyType": t} for n, t in zip(names, ["HASH", "RANGE"])],
                  AttributeDefinitions=[{"AttributeName": n, "AttributeType": "S"} for n in names + list(attrs)], **more)
        self.active(name)

    def active(self, name):
        while self.call("DescribeTable", TableName=name)["Table"]["TableStatus"] != "ACTIVE":
            time.sleep(0.05)

    def store(self, table, k, size=0, s=None, **attrs):
        for _ in range(100):
            if "__type" not in (answer := self.call("PutItem", False, TableName=table, Item={**key(k, s), "v": S("x" * size), **attrs})):
                return
            time.sleep(0.1)
        raise RuntimeError(answer)

    def partitions(self, table): return self.call("DescribePartitions", TableName=table)["Partitions"]

    def play(self, seconds, streams, events=(), pools=0):
        """events are pairs of a time and a function."""
        timers = [threading.Timer(at, f) for at, f in events]
        for t in timers: t.start()
        plan = {"Routers": self.routers, "Access": self.info["access_key"], "Secret": self.info["secret_key"], "Seconds": seconds, "Streams": streams, "Pools": pools}
        lines = subprocess.run([self.load], input=json.dumps(plan), text=True, stdout=subprocess.PIPE, check=True).stdout
        for t in timers: t.join()
        rows = collections.defaultdict(list)
        for line in lines.splitlines():
            row = json.loads(line)
            rows[row["name"]].append(row)
        return rows


def why(row): return row.get("why") or json.loads(row.get("answer", "{}")).get("__type", "?").split("#")[-1]
def refused(rows): return [r for r in rows if r["status"] != 200]


def show(rows, title="", seconds=()):
    lines = [f"== {title}"] if title else []
    for name, some in sorted(rows.items()):
        waits, bad = sorted(r["done"] - r["sent"] for r in some), refused(some)
        lines.append(f"{name}: {len(bad)} of {len(some)} refused ({100 * len(bad) / len(some):.1f}%) {dict(collections.Counter(map(why, bad))) or ''}"
                     f" p50 {waits[len(waits) // 2] * 1e3:.0f} p99 {waits[len(waits) * 99 // 100] * 1e3:.0f} max {waits[-1] * 1e3:.0f} ms; most done in 10 s {peak(some)}")
        if name in seconds:
            by = collections.Counter(int(r["sent"]) for r in bad)
            lines.append(f"   refused by second: {[by[s] for s in range(int(max(r['sent'] for r in some)) + 1)]}")
    print("\n".join(lines), flush=True)


def peak(rows, window=10, cost=lambda r: r["status"] == 200):
    """The most units whose requests were both sent and answered within one window: a lower bound on what was admitted in it."""
    edges = []
    for r in rows:
        if (c := cost(r)) and r["done"] - window <= r["sent"]:
            edges += [(r["done"] - window, c), (r["sent"], -c)]
    most = total = 0
    for _, c in sorted(edges):
        most = max(most, total := total + c)
    return most


def main(test, *flags):
    judge(lambda: test(Cluster(*(flags or ("--nodes", "3", "--routers", "2", "--controls", "1")))))
