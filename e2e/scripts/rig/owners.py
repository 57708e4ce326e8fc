"""A load in which each writer owns its keys, and so knows every answer. It also repeats its earlier calls, through any router."""
from rig.machines import *
import collections
TABLES = ("taa", "tbb")
def key(k): return dict(pk=S(k[1]), sk=S(k[2]))
def new_id(r): return str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | r.getrandbits(62))) if r.random() < .4 else str(uuid.uuid4())
def matches(got, want): return got == want or isinstance(want, str) and want in str(got)
class Model:
    whole_since = float("inf")
    def __init__(s, c, writers=4, pause=.02):
        s.c, s.bad, s.stop, s.pause, s.step, s.refusals, s.counts = c, [], False, pause, "", collections.Counter(), collections.Counter()
        c.create("taa", True, 4000, attrs=["g"], GlobalSecondaryIndexes=[gsi("byg", "g", budget=4000)],
                 LocalSecondaryIndexes=[dict(IndexName="loc", KeySchema=ks("pk", "g"), Projection=dict(ProjectionType="ALL"))])
        c.create("tbb", True, 4000, tags={"heatsink:combine-writes": "on", "heatsink:share-reads": "on", "heatsink:partitions": "4"})
        s.writers = [Writer(s, w) for w in range(writers)]
        s.threads = [threading.Thread(target=f, daemon=True) for f in [w.run for w in s.writers] + [s.reshape]]
        for t in s.threads: t.start()
    def send(s, op, body, id, c=None):
        c, end = c or s.c, time.time() + (20 if c else 200)
        while True:
            try: return c.once(op, body, id, random.choice(c.routers))
            except Err as e:
                if e.status == 400 and "Through" not in e.type and "Thrott" not in str(e) and "TransactionConflict" not in str(e) or time.time() > end: return str(e)
                if e.status and c is s.c: s.refusals[s.step, op, str(e)[:130]] += 1
            time.sleep(.05)
    def reshape(s):
        while not s.stop:
            t = random.choice(TABLES); time.sleep(2)
            try:
                if len(ps := s.c.parts(t)) < 8: s.c.call("Heatsink.SplitPartition", _t=0, TableName=t, AtHash="%016x" % random.getrandbits(64))
                else: s.c.call("Heatsink.MergePartitions", _t=0, TableName=t, AtHash=random.choice(ps[1:])["FirstHash"])
            except Err: pass
    def check(s, c, began, ended):
        """The tables must hold each item as it was at some time in the span, and each transaction whole."""
        got = {(t, x["pk"]["S"], x["sk"]["S"]): x for t in TABLES for x in c.scan(t)}; bad = []
        if PLANT == "loss": got.popitem()
        for w in s.writers:
            for k in w.keys + [k for p in w.pairs for k in p]:
                h = [(0, 0, None)] + w.history[k]; first = max(i for i, v in enumerate(h) if v[1] <= began)
                if got.get(k) not in [v[2] for v in h[first:] if v[0] <= ended]: bad.append(("item", k, str(got.get(k))[:200], str(h[first][2])[:200]))
            bad += [("torn", a) for a, b in w.pairs if got.get(a, {}).get("n") != got.get(b, {}).get("n") or PLANT == "torn" and got.get(a, {}).get("n")]
        want = canon(x for k, x in got.items() if k[0] == "taa" and "g" in x)[PLANT == "index":]
        for index in ("loc", "byg"):
            try: until(lambda: canon(c.scan("taa", IndexName=index)) == want, 20)
            except TimeoutError: bad.append(("index", index))
        return bad
    def repeat_in(s, c, began):
        """Calls that ended before a backup began must get their first answers from the restored tables."""
        calls = [x for w in s.writers for x in list(w.calls) if began - 400 < x[0] < began]; before = [canon(c.scan(t)) for t in TABLES]
        differs = lambda x: not matches(got := s.send(*x[1:4], c), x[4]) and ("repeat after a restore", x[1], x[5], str(got)[:250], str(x[4])[:250])
        bad = [b for b in pmap(differs, random.sample(calls, min(300, len(calls))), 32) if b]
        return bad + ["repeats changed a restored table"] * (before != [canon(c.scan(t)) for t in TABLES])
    def finish(s):
        s.stop = True
        for t in s.threads: t.join()
        log(dict(s.counts)); now = time.monotonic(); return s.bad + s.check(s.c, now, now)
class Writer:
    def __init__(s, m, w):
        s.m, s.r, s.calls, s.history = m, random.Random(), [], collections.defaultdict(list)
        s.keys = [(t, f"w{w}-{p}", str(i)) for t in TABLES for p in range(40) for i in range(2)]
        s.pairs = [[(t, f"pair{w}-{p}", "0") for t in TABLES] for p in range(10)]
    def now(s, k): return s.history[k][-1][2] if s.history[k] else None
    def fresh(s, k): return dict(key(k), n=N(s.r.randrange(9)), g=S(s.r.randrange(999)), v=S(os.urandom(s.r.choice([4, 4, 300, 2500])).hex()))
    def action(s, k, kinds, odds):
        kind, old, body, ok = s.r.choice(kinds), s.now(k), dict(TableName=k[0], Key=key(k)), True; new = old
        if kind == "Put": new = body["Item"] = s.fresh(k); del body["Key"]
        if kind == "Delete": new = None
        if kind == "Update":
            new = dict(old or key(k), g=S(s.r.randrange(999)), n=N(int(old["n"]["N"]) + 1 if old else 1))
            body.update(UpdateExpression="ADD n :o SET g = :g", ExpressionAttributeValues={":o": N(1), ":g": new["g"]})
        if kind == "ConditionCheck" or s.r.random() < odds:
            ok = s.r.random() < .7; body["ConditionExpression"] = "attribute_exists(pk)" if ok == bool(old) else "attribute_not_exists(pk)"
        return k, kind, body, ok, new
    def expect(s, what, got, want):
        s.m.counts[what[0]] += 1
        if not matches(got, want): s.m.bad.append((s.m.step, what, str(got)[:300], str(want)[:300])); log("WRONG", s.m.bad[-1])
    def run(s):
        while not s.m.stop and len(s.m.bad) < 20: s.one(); time.sleep(s.m.pause)
    def one(s):
        r, send = s.r, s.m.send; x, id, some, began = r.random(), new_id(r), r.sample(s.keys, r.randint(1, 4)), time.monotonic(); k = some[0]
        wrap = lambda name, item: {name: item} if item else {}
        if x < .1: return s.expect(("get", k), send("GetItem", dict(TableName=k[0], Key=key(k), ConsistentRead=True), id), wrap("Item", None if PLANT == "read" else s.now(k)))
        if x < .17: return s.expect(("gets", some), send("TransactGetItems", dict(TransactItems=[dict(Get=dict(TableName=k[0], Key=key(k))) for k in some]), id), dict(Responses=[wrap("Item", s.now(k)) for k in some]))
        if x < .42 and s.calls:
            at, op, body, id, first, step = r.choice(s.calls[-r.choice([3, 100, 10000]):])
            return began - at < 500 and s.expect(("repeat", op, step, id), send(op, body, new_id(r) if PLANT == "id" else id), first)
        if x < .65:
            _, kind, body, ok, new = s.action(k, ["Put", "Update", "Delete"], .4); op = kind + "Item"; body["ReturnValues"] = "ALL_OLD"
            got, changes = send(op, body, id), {k: new} if ok else {}; s.expect((op, k), got, wrap("Attributes", s.now(k)) if ok else "ConditionalCheckFailed")
        elif x < .72:
            op, changes = "BatchWriteItem", {k: s.fresh(k) for k in some}
            body = dict(RequestItems={t: [dict(PutRequest=dict(Item=v)) for k, v in changes.items() if k[0] == t] for t in {k[0] for k in some}}); got = send(op, body, id)
            s.expect((op, some), got, "UnprocessedItems")
            for t, left in ({} if isinstance(got, str) else got["UnprocessedItems"]).items(): op, changes = None, {k: v for k, v in changes.items() if k[0] != t or dict(PutRequest=dict(Item=v)) not in left}
        else:
            acts = [s.action(k, ["Put", "Update", "Delete", "ConditionCheck"], .2) for k in some] + [s.action(k, ["Update"], 0) for k in r.choice(s.pairs + [[]] * 4)]; r.shuffle(acts)
            op, body, ok = "TransactWriteItems", dict(TransactItems=[{a[1]: a[2]} for a in acts]), all(a[3] for a in acts)
            if r.random() < .7: body["ClientRequestToken"] = id
            got, changes = send(op, body, id), {a[0]: a[4] for a in acts if ok}
            s.expect((op, [a[0] for a in acts]), got, {} if ok else "[%s]" % ", ".join("None" if a[3] else "ConditionalCheckFailed" for a in acts))
        for k, v in changes.items(): s.history[k].append((began, time.monotonic(), v))
        if op: s.calls.append((time.monotonic(), op, body, id, "TransactionCanceled" if "TransactionCanceled" in str(got) and began < s.m.whole_since else got, s.m.step))  # D95
class Owner:
    """Creates, changes, backs up, restores and deletes two tables, and makes and revokes keys. After each change it checks them all."""
    def __init__(s, m, name):
        s.m, s.c, s.r, s.names, s.tables, s.backups, s.keys, s.did = m, m.c, random.Random(), [name + "-x", name + "-y"], {}, {}, {}, []
        m.threads.append(t := threading.Thread(target=s.run, daemon=True)); t.start()
    def call(s, op, **body): return s.c.call(op, _t=150, **body)
    def run(s):
        try:
            while not s.m.stop: s.one(); s.verify(); s.m.counts["owner's " + s.did[-1][1]] += 1; time.sleep(.3)
        except Exception as e: s.m.bad.append((s.m.step, s.did[-8:], repr(e)[:700])); log("WRONG", s.m.bad[-1])
    def one(s):
        r = s.r; name = r.choice(s.names); t = s.tables.get(name); mine = [a for a, b in s.backups.items() if b["names"][-1] == name or name not in b["names"]]  # H87
        what = r.choice(["write", "write", "tag", "budget", "expiry", "index", "index", "backup", "backup", "drop", "drop", "key"] if t else ["create"] + ["restore"] * 3 * bool(mine))
        s.did.append((round(time.time() - T0, 1), what, name))
        if what == "create":
            s.call("CreateTable", TableName=name, KeySchema=ks("pk"), AttributeDefinitions=[dict(AttributeName="pk", AttributeType="S")], ProvisionedThroughput=tp(3000))
            s.tables[name] = dict(items={}, tag=None, budget=3000, expiry=False, index=False, names=[name])
        if what == "restore": a = r.choice(mine); s.call("RestoreTableFromBackup", BackupArn=a, TargetTableName=name); s.tables[name] = dict(s.backups[a], tag=None, expiry=False, names=s.backups[a]["names"] + [name])
        if what == "write":
            new = {i: dict(pk=S(i), g=S(r.random()), t=N(int(time.time()) + 9999)) for i in r.sample(range(150), 40)}
            for x in new.values(): s.call("PutItem", TableName=name, Item=x)
            t["items"] = t["items"] | new
        if what == "tag": t["tag"] = uuid.uuid4().hex; s.call("TagResource", ResourceArn=s.c.desc(name)["TableArn"], Tags=[dict(Key="k", Value=t["tag"])])
        if what == "budget": t["budget"] += r.choice([-7, 9]); s.call("UpdateTable", TableName=name, ProvisionedThroughput=tp(t["budget"]))
        if what == "expiry": t["expiry"] ^= True; s.call("UpdateTimeToLive", TableName=name, TimeToLiveSpecification=dict(AttributeName="t", Enabled=t["expiry"]))
        if what == "index":
            t["index"] ^= True; add = dict(AttributeDefinitions=[dict(AttributeName="g", AttributeType="S")], GlobalSecondaryIndexUpdates=[dict(Create=gsi("byg", "g"))])
            s.call("UpdateTable", TableName=name, **(add if t["index"] else dict(GlobalSecondaryIndexUpdates=[dict(Delete=dict(IndexName="byg"))])))
        if what == "backup":
            a = s.call("CreateBackup", TableName=name, BackupName="test")["BackupDetails"]["BackupArn"]; s.backups[a] = dict(t)
            until(lambda: s.c.bstate(a)["BackupStatus"] == "AVAILABLE", 100, "a backup")
            if len(s.backups) > 3: a = next(iter(s.backups)); s.call("DeleteBackup", BackupArn=a); del s.backups[a]
        if what == "drop":
            try: s.call("DeleteTable", TableName=name)
            except Err as e: assert "backed up" in str(e) or "backup" in str(e), e
            else: del s.tables[name]; until(lambda: name not in s.call("ListTables")["TableNames"], 100, "a deletion")
        if what == "key":
            for k in [k for k in s.keys if s.keys[k]][:-1]: s.call("Heatsink.RevokeAccessKey", AccessKeyId=k); s.keys[k] = False
            try: s.keys[s.call("Heatsink.CreateAccessKey", Tables=["*"], Rights=["read"])["AccessKey"]["AccessKeyId"]] = True
            except Err as e: assert "only once" in str(e), e
        try: name in s.tables and s.c.active(name, 100)
        except TimeoutError: log(outcome(s.c, "DescribeTable", TableName=name), s.c.cli("status")[1], s.c.cli("partitions", name)[1]); raise
    def verify(s):
        listed, keys = s.call("ListTables")["TableNames"], str(s.call("Heatsink.ListAccessKeys"))
        assert {n for n in listed if n in s.names} == set(s.tables), listed
        assert all((k in keys) == live for k, live in s.keys.items()), "keys"
        for name, t in s.tables.items():
            d = s.call("DescribeTable", TableName=name)["Table"]; tags = {x["Key"]: x["Value"] for x in s.call("ListTagsOfResource", ResourceArn=d["TableArn"])["Tags"]}
            expiry = s.call("DescribeTimeToLive", TableName=name)["TimeToLiveDescription"]["TimeToLiveStatus"].startswith("EN")
            got = dict(tag=tags.get("k"), budget=d["ProvisionedThroughput"]["ReadCapacityUnits"] + (PLANT == "setting"), expiry=expiry, index=bool(d.get("GlobalSecondaryIndexes")))
            assert got == {k: t[k] for k in got}, (name, got, {k: t[k] for k in got})
            want = canon(t["items"].values()); assert canon(s.c.scan(name)) == want, name + "'s items"
            if t["index"]: until(lambda: canon(s.c.scan(name, IndexName="byg")) == want, 60, name + "'s index")
