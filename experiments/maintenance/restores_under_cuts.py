"""restores_under_cuts.py SEED SECONDS [--mixed] [--plant]: backups and restores beside network cuts, kills, pauses and drains, while source and copy split, merge and move.
The table has both kinds of index, expiring items and transfers between accounts. Each copy is checked, written to along with its source, and checked again.
With --mixed the cluster begins as 0.3, processes come back as either release, and halfway through the upgrade is finished."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../bugs/control/rig"))
from rig import *
import collections
S, N = lambda x: {"S": str(x)}, lambda x: {"N": str(x)}
def go():
    R, secs, mixed, new = random.Random(int(sys.argv[1])), int(sys.argv[2]), "--mixed" in sys.argv, os.environ["HEATSINK"]
    if mixed: os.environ["HEATSINK"] = os.environ["HEATSINK_OLD"]
    c = Cluster(nodes=5, cflags=["--grace", "6s", "--ceiling", "10000"], nflags=["--backup-rate", "1"])
    count, bads, live, whole = collections.Counter(), [], {"src"}, [not mixed]
    def bad(*a): bads.append(a); log("BAD", *a)
    def guarded(f, *a):
        def g():
            try: f(*a)
            except Exception: bad(traceback.format_exc())
        return bg(g)
    b = table("src", 4, 8000, True, {"combine-writes": "on"}); b["KeySchema"].append(dict(AttributeName="sk", KeyType="RANGE")); b["AttributeDefinitions"].append(dict(AttributeName="sk", AttributeType="S"))
    some = b["GlobalSecondaryIndexes"][0]["Projection"] = dict(ProjectionType="INCLUDE", NonKeyAttributes=["n"])
    b["LocalSecondaryIndexes"] = [dict(IndexName="lsi", KeySchema=[b["KeySchema"][0], dict(AttributeName="g", KeyType="RANGE")], Projection=some)]
    c.must("CreateTable", b); until(lambda: c.status("src") == "ACTIVE", 60)
    c.must("UpdateTimeToLive", dict(TableName="src", TimeToLiveSpecification=dict(AttributeName="exp", Enabled=True)))
    static = {(f"s{i % 200}", str(i)): dict(pk=S(f"s{i % 200}"), sk=S(i), g=S(i), v=S(R.randbytes(R.choice([10, 6000])).hex()), exp=N(int(time.time()) + 9999)) for i in range(800)}
    for i in static.values(): c.must("PutItem", dict(TableName="src", Item=i))
    end, acked, sent = time.time() + secs, collections.Counter(), collections.Counter()
    def add(t, k): return dict(Update=dict(TableName=t, Key=dict(pk=S(k), sk=S(0)), UpdateExpression="ADD n :o SET g = :g", ExpressionAttributeValues={":o": N(1), ":g": S(random.randrange(999))}))
    def write(w):
        while time.time() < end:
            k = f"c{w}.{random.randrange(15)}"; sent[k] += 1
            o, j = c.sure("TransactWriteItems", dict(TransactItems=[add("src", k + x) for x in "abc"]), 90); count["tx " + o] += 1
            if o == "ok": acked[k] += 1
            elif o == "TransactionCanceledException": sent[k] -= 1
            else: bad("transaction", o, j)
            c.call("PutItem", dict(TableName="src", Item=dict(pk=S(f"e{random.randrange(300)}"), sk=S(0), g=S(k), exp=N(int(time.time()) + random.randrange(4))))); time.sleep(.03)
    def scan(t, **k):
        out = {}
        while True:
            j = c.must("Scan", dict(TableName=t, ConsistentRead=k.get("IndexName") != "gsi", **k))
            for i in j["Items"]:
                if (at := (i["pk"]["S"], i["sk"]["S"])) in out: at += ("again",)
                out[at] = i
            if "LastEvaluatedKey" not in j: return out
            k["ExclusiveStartKey"] = j["LastEvaluatedKey"]
    def check(t, least, most, whole):
        if not until(lambda: not any(at[0][0] == "e" for at in scan(t, ProjectionExpression="pk,sk")), 60, 1): bad(t, "items don't expire")
        items = scan(t); n = lambda k: int(items.get((k, "0"), dict(n=N(0)))["n"]["N"])
        if "--plant" in sys.argv: del items["s0", "0"]; items.pop(("c0.0a", "0"), None)
        if {at: i for at, i in items.items() if at[0][0] == "s"} != static: bad(t, "items that nobody changed differ")
        for k in most:
            ns = [n(k + x) for x in "abc"]
            if min(ns) < least[k] or max(ns) > most[k] or whole and len(set(ns)) > 1: bad(t, k, ns, least[k], most[k])
        want = {at: {a: v for a, v in i.items() if a in ("pk", "sk", "g", "n")} for at, i in items.items()}
        for x in ("lsi", "gsi"):
            if not until(lambda: scan(t, IndexName=x) == want, 1 if "--plant" in sys.argv else 40, 1):
                got = scan(t, IndexName=x); bad(t, x, [(got.get(at), want.get(at)) for at in {*got, *want} if got.get(at) != want.get(at)][:4])
    def copies(w):
        while time.time() < end:
            t, least, was_whole = f"copy{w}-{random.getrandbits(20)}", acked.copy(), whole[0]
            arn = c.must("CreateBackup", dict(TableName="src", BackupName="bak"))["BackupDetails"]["BackupArn"]
            assert until(lambda: c.must("DescribeBackup", dict(BackupArn=arn))["BackupDescription"]["BackupDetails"]["BackupStatus"] == "AVAILABLE", 80, .3), c.cli("status")
            most = sent.copy(); c.must(".RestoreTableWithSettings", dict(BackupArn=arn, TargetTableName=t)); live.add(t)
            def ready(): d = c.must("DescribeTable", dict(TableName=t))["Table"]; return d["TableStatus"] == "ACTIVE" == d["GlobalSecondaryIndexes"][0]["IndexStatus"]
            assert until(ready, 90, .3), (t, c.cli("status"), c.cli("tables", t))
            k = "twin" + t  # a copy has its source's hashes
            for _ in range(3):
                o, j = c.sure("TransactWriteItems", dict(TransactItems=[add(x, k + y) for x in ("src", t) for y in "abc"]), 90)
                if o == "ok": [m.update([k]) for m in (least, most, sent, acked)]
                elif o != "TransactionCanceledException": bad(t, "twins", o, j)
            check(t, least, most + collections.Counter({x: 3 for x in most if x.startswith("twin") and x != k}), was_whole)
            live.discard(t); c.must("DeleteTable", dict(TableName=t)); c.must("DeleteBackup", dict(BackupArn=arn)); count["copies"] += 1
    def reshape():
        while time.time() < end:
            time.sleep(.2); t = random.choice(list(live)); I = {"IndexName": "gsi"} if random.random() < .3 else {}
            if not (ps := c.parts(t, **I)): continue
            p, x = random.choice(ps), random.random()
            if x < .4 and len(ps) < 10: op, b = ".SplitPartition", dict(AtHash="%016x" % random.getrandbits(64))
            elif x < .8 or not p["Replicas"]: op, b = ".MergePartitions", dict(AtHash=p["FirstHash"])
            else: op, b = ".MovePartition", dict(PartitionId=p["Id"], From=random.choice(p["Replicas"]), To=random.choice([n.addr for n in c.nodes if n.addr not in p["Replicas"]]))
            count[op] += c.call(op, dict(b, TableName=t, **I))[0] == "ok"
    def faults():
        while time.time() < end:
            time.sleep(R.uniform(1, 3)); x = R.choice(c.procs); f = R.choice(["cut", "cut", "kill", "pause", "drain"] + ["kill"] * 6 * (not whole[0])); d = R.choice([.3, 1, 3, 6]); count["faults"] += 1
            if not whole[0] and time.time() > end - secs / 2:
                c.bin = new
                for p in c.procs: p.kill(signal.SIGTERM); p.start(); until(lambda: p.get("/readyz")[0] == 200, 30)
                assert until(lambda: c.cli("upgrade", "--finish")[0] == 0, 40); whole[0] = True; log("upgraded")
            elif f == "cut": c.cut([x], R.choice([c.procs, c.controls, c.nodes, R.sample(c.procs, 4)])); time.sleep(d); c.heal()
            elif f == "pause": x.sig(signal.SIGSTOP); time.sleep(d); x.sig(signal.SIGCONT)
            elif f == "drain" and x.role == "node": c.sure(".DrainNode", dict(Node=x.addr)); time.sleep(d); c.sure(".UndrainNode", dict(Node=x.addr))
            else: c.bin = new if whole[0] or R.random() < .7 else os.environ["HEATSINK_OLD"]; x.kill(); time.sleep(d / 4); x.start()
    for t in [guarded(write, w) for w in range(3)] + [guarded(copies, w) for w in range(3)] + [guarded(reshape) for _ in range(4)] + [guarded(faults)]: t.join()
    check("src", acked, sent, True); log(dict(count)); return bads or c.deaths
main(go)
