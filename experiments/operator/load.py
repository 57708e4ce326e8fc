"""A recorded load of counters, and its checker. Each counter has one writer, whose nth write must make it n."""
from hs import *
import bisect, random
class Load:
    def __init__(s, c, old=False):
        s.c, s.old, s.writes, s.reads, s.bad = c, old, {}, [], []
        index = dict(IndexName="byg", KeySchema=ks("g"), Projection=dict(ProjectionType="KEYS_ONLY"), ProvisionedThroughput=tp(3000))
        c.create("src", True, 4000, **({} if old else dict(attrs=["g"], GlobalSecondaryIndexes=[index])))
        s.static = [dict(pk=S(f"s{i % 300}"), sk=S(i), g=S(i), v=S(os.urandom([10, 400, 4000][i % 3]).hex())) for i in range(900)]; c.fill("src", s.static)
    def start(s):
        s.stop = False; s.threads = [threading.Thread(target=f, args=(i,), daemon=True) for i, f in enumerate([s.write] * 4 + [s.read] * 2 + [s.reshape])]
        for t in s.threads: t.start()
    def write(s, w):
        while not s.stop:
            k = f"c{w}-{random.randrange(20)}"; names = [k, k + "+"] if w % 2 and not s.old else [k]; span = [time.monotonic(), float("inf")]
            for name in names: s.writes.setdefault(name, []).append(span)
            n = len(s.writes[k]); up = lambda k: dict(TableName="src", Key=dict(pk=S(k), sk=S(0)), UpdateExpression="ADD n :o SET g = :g", ExpressionAttributeValues={":o": N(1), ":g": S(f"{k}/{n}")})
            try:
                if len(names) > 1: s.c.call("TransactWriteItems", _t=200, TransactItems=[{"Update": up(x)} for x in names])
                elif (got := s.c.call("UpdateItem", _t=200, ReturnValues="ALL_NEW", **up(k))["Attributes"]["n"]) != N(n): s.bad.append(("write", k, n, got))
            except Err as e: s.bad.append(("write failed", k, str(e))); return
            span[1] = time.monotonic(); time.sleep(.03)
    def read(s, _):
        while not s.stop:
            time.sleep(.03); k, began = random.choice(list(s.writes)), time.monotonic()
            try: item = s.c.call("GetItem", _t=200, TableName="src", Key=dict(pk=S(k), sk=S(0)), ConsistentRead=True).get("Item")
            except Err as e: s.bad.append(("read failed", k, str(e))); return
            s.reads.append((k, int(item["n"]["N"]) if item else 0, began, time.monotonic()))
    def reshape(s, _):
        while not s.stop:
            try:
                ps = s.c.call("Heatsink.DescribePartitions", _t=0, TableName="src")["Partitions"]
                if len(ps) < 9: s.c.call("Heatsink.SplitPartition", _t=0, TableName="src", AtHash="%016x" % random.getrandbits(64))
                else: s.c.call("Heatsink.MergePartitions", _t=0, TableName="src", AtHash=random.choice(ps[1:])["FirstHash"])
            except Err: pass
            time.sleep(.1 if s.old else 5)
    def allowed(s, k, n, began, ended):
        spans = s.writes[k]; return bisect.bisect(spans, began, key=lambda w: w[1]) <= n <= bisect.bisect(spans, ended, key=lambda w: w[0])
    def check_table(s, c, t, began, ended):
        items = c.scan(t); got = {x["pk"]["S"]: int(x["n"]["N"]) for x in items if "n" in x}
        bad = [("counter", k, got.get(k)) for k in list(s.writes) if not s.allowed(k, got.get(k, 0), began, ended)]
        if canon(x for x in items if "n" not in x) != canon(s.static): bad.append("items that nobody changed differ")
        want = canon({a: x[a] for a in ("pk", "sk", "g")} for x in items)[PLANT == "index":]
        try: s.old or until(lambda: canon(c.scan(t, IndexName="byg")) == want, 20)
        except TimeoutError: bad.append("the index differs from its table")
        return bad
    def finish(s):
        s.stop = True
        for t in s.threads: t.join()
        if PLANT == "stale": k = max(s.writes, key=lambda k: len(s.writes[k])); s.reads.append((k, len(s.writes[k]) - 1, time.monotonic(), time.monotonic()))
        if PLANT == "loss": [s.c.call("DeleteItem", TableName="src", Key=dict(pk=S(k), sk=S(0))) for k in ("s0", min(s.writes))]
        log(sum(map(len, s.writes.values())), "writes,", len(s.reads), "strong reads"); now = time.monotonic()
        return s.bad + [("read", r) for r in s.reads if not s.allowed(*r)] + s.check_table(s.c, "src", now, now)
