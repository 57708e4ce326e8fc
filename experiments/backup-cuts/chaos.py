"""Backs up two tables under load, restores each backup into a second cluster, and checks it against the clients' record.

usage: chaos.py SEED SECONDS [reshape] [faults] [upgrade] [schedule] [queue] [wipe] [stall] [full] [plant]
"""
from rig import *
import collections, copy, random
SEED, SECS, MODES = int(sys.argv[1]), int(sys.argv[2]), set(sys.argv[3:])
TABLES, WORKERS, CHECKED = ("aaa", "bbb"), 10, int(os.environ.get("CHECKED", 12))
ops, backups, errors, done = {}, [], [], threading.Event()
stalled = threading.Event()
def key(at): return dict(pk=S(at[1]), sk=S(at[2]))
def append(at, id):
    return dict(TableName=at[0], Key=key(at), UpdateExpression="SET l = list_append(if_not_exists(l, :e), :i), g = :g",
                ExpressionAttributeValues={":e": {"L": []}, ":i": {"L": [S(id)]}, ":g": S(id)})

def work(c, w):
    """Each write appends its ID to lists. Some transactions also move the worker's one coin, by a delete and a put."""
    r, coin, n = random.Random(SEED * 100 + w), ("aaa", f"coin{w}", "c"), 0
    def place():
        era = int(time.time() - T0) // 2
        return (r.choice(TABLES), "hot" if r.random() < .2 else f"k{r.randrange(40)}", f"{era}.{r.randrange(2)}")
    while not done.is_set():
        n += 1; id, x, to = f"{w}.{n}", r.random(), None
        op = dict(places=list({place() for _ in range(1 if x < .3 else r.randint(2, 5))}), doomed=.3 <= x < .4, began=time.time())
        if x < .05: op["places"], call = [], ("PutItem", dict(TableName="bbb", Item=dict(pk=S(f"k{r.randrange(40)}"), sk=S("ttl"), t=N(int(time.time())))))
        elif x < .3: call = "UpdateItem", append(op["places"][0], id)
        else:
            acts = [dict(Update=append(at, id)) for at in op["places"]]
            if op["doomed"]: acts.append(dict(ConditionCheck=dict(TableName=r.choice(TABLES), Key=key((0, id, "none")), ConditionExpression="attribute_exists(pk)")))
            elif x > .7:
                to = (coin[0] if w % 2 else r.choice(TABLES), f"coin{id}", "c")
                acts += [dict(Delete=dict(TableName=coin[0], Key=key(coin))), dict(Put=dict(TableName=to[0], Item=dict(key(to), coin=N(w))))]
            r.shuffle(acts); call = "TransactWriteItems", dict(TransactItems=acts, ClientRequestToken=id)
        op["call"], ops[id] = call, op
        while "ended" not in op:
            try: c.once(*call, id, r.choice(c.routers)); op.update(ok=True, ended=time.time()); coin = to or coin
            except Err as e:
                if e.type == "TransactionCanceledException": op.update(ok=False, ended=time.time())
                elif time.time() > op["began"] + 60: raise
                else: errors.append(e.type); time.sleep(.05)
        time.sleep(3 if stalled.is_set() else .01)

def back_up(c, table):
    r = random.Random()
    while not done.is_set():
        began = time.time(); arn = c.backup(table, False)
        if r.random() < .15:
            time.sleep(r.random())
            try: c.call("DeleteBackup", BackupArn=arn); continue
            except Err as e: errors.append(e.type)
        until(lambda: c.bstate(arn)["BackupStatus"] == "AVAILABLE", 120 + 700 * ("stall" in MODES), "backup")
        backups.append((began, time.time(), {table: arn})); time.sleep(r.random())
def members(c, id): return {m["TableName"]: m["BackupArn"] for m in c.call("Heatsink.DescribeBackupSet", SetId=id)["Members"] if m["TableName"] in TABLES and m["Outcome"] == "SAVED"}
def back_up_sets(c):
    while not done.is_set():
        began = time.time(); id = until(lambda: c.call("Heatsink.CreateBackupSet", BackupName="set"))["SetId"]
        until(lambda: c.call("Heatsink.DescribeBackupSet", SetId=id)["Set"]["Status"] != "CREATING", 120 + 700 * ("stall" in MODES), "set")
        backups.append((began, time.time(), members(c, id)))
def reshape(c, t):
    r = random.Random(f"{SEED}{t}")
    while not done.wait(.3):
        try:
            ps = c.call("Heatsink.DescribePartitions", TableName=t)["Partitions"]; p, x = r.choice(ps[1:]), r.random()
            if x < .35: op, body = "SplitPartition", dict(AtHash="%016x" % r.getrandbits(64))
            elif x < .75: op, body = "MergePartitions", dict(AtHash=p["FirstHash"])
            else: op, body = "MovePartition", dict(PartitionId=p["Id"], From=p["Leader"], To=r.choice([a for n, a in c.addr.items() if n[0] == "n" and a not in p["Replicas"]] or [""]))
            c.once("Heatsink." + op, dict(body, TableName=t)); errors.append("did " + op)
        except Err: pass
def faults(c):
    r = random.Random(SEED)
    while not done.wait(r.uniform(.5, 2)):
        n = r.choice(list(c.argv))
        if "wipe" in MODES and n[0] == "n" and "did wipe" not in errors: c.kill(n); shutil.rmtree(f"{c.dir}/{n}"); c.start(n); c.ready(n); errors.append("did wipe")
        elif r.random() < .5: c.kill(n); time.sleep(r.random() * 2); c.start(n); c.ready(n)
        else: c.p[n].send_signal(signal.SIGSTOP); time.sleep(r.uniform(.5, 4)); c.p[n].send_signal(signal.SIGCONT)
        errors.append("did fault")
def stall(c):
    """Takes the store away for longer than control keeps a failing backup's cut."""
    time.sleep(3); folder = c.dir + "/backups"; os.rename(folder, folder + ".away"); open(folder, "w").close()
    stalled.set(); time.sleep(615); stalled.clear(); os.remove(folder); os.rename(folder + ".away", folder)
def fill_disks(c):
    """Has the nodes take their disks for full, and deletes items meanwhile, which releases cuts."""
    nodes = [n for n in c.argv if n[0] == "n"]
    for reserve in ("100000000", "256"):
        time.sleep(2); c.env["HEATSINK_RESERVE"] = reserve
        for n in nodes: c.kill(n); c.start(n)
        pmap(lambda i: c.call("DeleteItem", TableName=TABLES[i % 2], Key=key((0, f"ballast{i}", "b"))), range(40))

def read(c, tables):
    return {(t, i["pk"]["S"], i["sk"]["S"]): i for t in tables for i in c.scan(t, ProjectionExpression="pk, sk, l, g, coin")}
def ids(item): return [x["S"] for x in item.get("l", {"L": []})["L"]]
def judge(items, tables, began, final=None, whole=True):
    bad, where = collections.defaultdict(list), collections.defaultdict(list)
    for at, item in items.items():
        l = ids(item)
        for id in l: where[id].append(at)
        if len(set(l)) < len(l): bad["twice"].append(at)
        if final and ids(final.get(at, {}))[:len(l)] != l: bad["no prefix"].append(at)
    for id, op in ops.items():
        want, got = {at for at in op["places"] if at[0] in tables}, set(where[id])
        if got and (op["doomed"] or not op["ok"]): bad["cancelled"].append(id)
        elif got != want and op["ok"] and op["ended"] < began: bad["lost"].append(id)
        elif got and got != want and whole: bad["torn"].append(id)
    latest, lacked = collections.defaultdict(float), {}
    for id, op in ops.items():
        for at in op["places"] * op["ok"]:
            if at in where[id]: latest[at[:2]] = max(latest[at[:2]], op["began"])
            else: lacked[at[:2]] = min(lacked.get(at[:2], op["ended"]), op["ended"])
    if final and (gaps := [k for k in lacked if lacked[k] < latest[k]]): bad["not one moment"] = gaps
    if final and whole and "aaa" in tables:
        coins = collections.Counter(int(i["coin"]["N"]) for i in items.values() if "coin" in i)
        for w in range(WORKERS):
            if coins[w] != 1 and (w % 2 or len(tables) == 2): bad["coins"].append((w, coins[w]))
    return bad
def check_index(c, items):
    want = {(at[1], at[2], i["g"]["S"]) for at, i in items.items() if at[0] == "aaa" and "g" in i}
    return [x for x in ("gsi", "lsi") if want != {(i["pk"]["S"], i["sk"]["S"], i["g"]["S"]) for i in c.scan("aaa", IndexName=x)}]
def verify(store, backup, final, whole):
    d = Cluster(3, backups=store, cflags=["--ceiling", "10000"])  # a new one, which has seen none of the request IDs
    began, ended, arns = backup
    for t, arn in arns.items(): d.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName=t)
    for t in arns: d.active(t)
    items = read(d, arns); bad = judge(items, arns, began, final, whole)
    if "aaa" in arns and (wrong := check_index(d, items)): bad["index"] = wrong
    def retry(id):
        try: d.call(ops[id]["call"][0], id, 1, **ops[id]["call"][1]); return "ok"
        except Err as e: return e.type
    again = [id for id, op in ops.items() if whole and op["ok"] and op["ended"] > began - .3 and op["began"] < ended and all(t in arns or f'"{t}"' not in json.dumps(op["call"]) for t in TABLES)]
    again = again[:150] + again[150::10][:50]; answers = pmap(retry, again, 8)
    after = read(d, arns)
    for k, v in judge(after, arns, began, None, whole).items(): bad[k + " after retries"] = v
    if missed := [id for id, a in zip(again, answers) if a == "ok" and any(id not in ids(after.get(at, {})) for at in ops[id]["places"])]: bad["retry had no effect"] = missed
    log("backup", list(arns), "%.1f-%.1f" % (began - T0, ended - T0), len(items), "items; retries", dict(collections.Counter(answers)), {k: (len(v), v[:3]) for k, v in bad.items()} or "good")
    d.close(); return bool(bad)
def plant(c, final):
    """Each check must fail on a record that has been altered for it."""
    id, op = next((i, o) for i, o in ops.items() if o["ok"] and len(o["places"]) > 1); at = op["places"][0]
    doomed, coin = next(i for i, o in ops.items() if o["doomed"]), next(a for a, i in final.items() if "coin" in i)
    drop, add = lambda x: x[at]["l"]["L"].remove(S(id)), lambda i: lambda x: x[at]["l"]["L"].append(S(i))
    for name, began, alter in [("torn", 0, drop), ("not one moment", 0, drop), ("lost", time.time(), drop), ("twice", 0, add(id)), ("no prefix", 0, add(id)), ("cancelled", 0, add(doomed)), ("coins", 0, lambda x: x.pop(coin))]:
        x = copy.deepcopy(final); alter(x); assert name in judge(x, TABLES, began, final), name
    assert len(check_index(c, {**final, ("aaa", "x", "x"): dict(g=S("x"))})) == 2
    log("every planted error was found")

def run():
    upgrade = "upgrade" in MODES
    c = Cluster(4, 3, 2, bin=os.environ["HEATSINK_OLD"] if upgrade else BIN, cflags=["--ceiling", "10000"] + ["--backup-every", "5s"] * ("schedule" in MODES), nflags=["--backup-rate", "1"])
    only = dict(ProjectionType="KEYS_ONLY")
    c.create("aaa", True, 10000, ["g"], {"heatsink:partitions": "12", "heatsink:combine-writes": "on"},
             GlobalSecondaryIndexes=[dict(IndexName="gsi", KeySchema=ks("g"), Projection=only, ProvisionedThroughput=tp(4000))], LocalSecondaryIndexes=[dict(IndexName="lsi", KeySchema=ks("pk", "g"), Projection=only)])
    c.create("bbb", True, 10000, tags={"heatsink:partitions": "12"})
    c.call("UpdateTimeToLive", TableName="bbb", TimeToLiveSpecification=dict(AttributeName="t", Enabled=True))
    if SEED % 2: c.call("Heatsink.PrepareTable", TableName="aaa", KeyPrefixes=["hot"], Until=int(time.time()) + 900)
    for t in TABLES: c.fill(t, [dict(pk=S(f"ballast{i}"), sk=S("b"), v=S("x" * 20000)) for i in range(100)])
    c.fill("aaa", [dict(pk=S(f"coin{w}"), sk=S("c"), coin=N(w)) for w in range(WORKERS)])
    if "queue" in MODES:  # a set copies 50 tables at a time, so those behind them keep their old rows for long
        names = [("ab%d", "Z-%d")[SEED % 2] % i for i in range(110)]
        pmap(lambda t: c.create(t, budget=2000), names); pmap(lambda t: c.fill(t, [dict(pk=S(i), v=S("x" * 300000)) for i in range(2)]), names)
    pool, whole_from = ThreadPoolExecutor(32), 0
    jobs = [pool.submit(work, c, w) for w in range(WORKERS)] + [pool.submit(back_up, c, t) for t in ("aaa", "aaa", "bbb")]
    if "schedule" not in MODES: jobs.append(pool.submit(back_up_sets, c))
    if "reshape" in MODES: jobs += [pool.submit(reshape, c, t) for t in TABLES]
    try:
        if upgrade:
            c.bin = BIN
            for n in random.Random(SEED).sample(list(c.argv), len(c.argv)): time.sleep(1.5); c.stop(n); c.start(n); c.ready(n)
            until(lambda: c.cli("upgrade", "--finish")[0] == 0, 60, "finish"); whole_from = time.time(); log("upgraded")
        if "faults" in MODES: jobs.append(pool.submit(faults, c))
        if "stall" in MODES: stall(c)
        if "full" in MODES: fill_disks(c)
        time.sleep(SECS)
    finally: done.set()
    pool.shutdown()
    crashed = [n for n in c.argv if c.p[n].poll() is not None or "panic" in c.logs(n) or "fatal error" in c.logs(n)]
    for n in crashed: text = c.logs(n); log("CRASH", n, text[text.find("panic"):][:3000], text[-500:])
    if crashed: return True
    for j in jobs: j.result()
    sets = c.sets()
    if "schedule" in MODES: backups.extend((s["CreationDateTime"], s["CreationDateTime"] + 5, members(c, s["SetId"])) for s in sets if s["Status"] == "AVAILABLE" and s["CreationDateTime"] > ops["0.1"]["began"])
    final = read(c, TABLES); bad = judge(final, TABLES, time.time(), final)
    if not MODES & {"stall", "full"} and any(s["Status"] == "INCOMPLETE" for s in sets): bad["incomplete"] = sets
    log(len(ops), "writes,", len(backups), "backups,", dict(collections.Counter(errors)), "cuts lost:", sum(c.logs(f"c{i}").count("no longer has its items") for i in range(3)), "live tables:", dict(bad) or "good")
    if "plant" in MODES: plant(c, final)
    for n in c.argv: c.kill(n)
    random.Random(SEED).shuffle(backups)
    backups.sort(key=lambda b: abs(b[0] - whole_from - 2) if upgrade else (b[0] - b[1]) * len(b[2]))  # the slowest have met most faults
    return any([verify(c.backups, b, final, b[0] > whole_from) for b in backups[:CHECKED] if b[2]]) or bool(bad)
main(run)
