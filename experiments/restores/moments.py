"""Backs up tables while routers are paused in mid-transaction, so that locks straddle cuts. Every write appends its ID to lists.
Those lists and the clients' times bound when each write took effect. A restored key must not hold a write and lack an earlier one,
and must hold each transaction whole. usage: moments.py SEED SECONDS [sets] [reshape] [faults] [combine]"""
from rig import *
import collections, random
SEED, SECS, MODES = int(sys.argv[1]), int(sys.argv[2]), set(sys.argv[3:])
TABLES, ops, backups, done, did = ("aaa", "bbb", "ccc"), {}, [], threading.Event(), collections.Counter()
def key(at): return dict(pk=S(at[1]), sk=S(at[2]))
def append(at, id): return dict(TableName=at[0], Key=key(at), UpdateExpression="SET l = list_append(if_not_exists(l, :e), :i)", ExpressionAttributeValues={":e": {"L": []}, ":i": {"L": [S(id)]}})
def work(c, w):
    r, n, router = random.Random(SEED * 100 + w), 0, "r0" if w < 4 else f"r{1 + w % 2}"
    def place(t=None, k=None): return (t or r.choice(TABLES), k or f"k{r.randrange(3)}", f"{int(time.time() - T0) // 5}.{r.randrange(12)}")
    while not done.is_set():
        n += 1; id, x, first = f"{w}.{n}", r.random(), place()
        plain = x < (.8 if w < 4 else .05)
        places = [first] if plain else list({first, place(*first[:2])}) if x > .9 else list({first, *(place() for _ in range(r.randint(1, 2)))})
        if .85 < x <= .9:
            try: c.once("TransactGetItems", dict(TransactItems=[dict(Get=dict(TableName=at[0], Key=key(at))) for at in places]), r=router)
            except Err: pass
            continue
        call = ("UpdateItem", append(first, id)) if plain else ("TransactWriteItems", dict(TransactItems=[dict(Update=append(at, id)) for at in places], ClientRequestToken=id))
        op = ops[id] = dict(places=places, began=time.time())
        while "ended" not in op:
            try: c.once(*call, id, router); op.update(ok=True, ended=time.time())
            except Err as e:
                did[e.type] += 1
                if e.type == "TransactionCanceledException": op.update(ok=False, ended=time.time())
                elif time.time() > op["began"] + 60: raise
                else: time.sleep(.05)
def pause(c, n):
    while not done.wait(random.uniform(.02, .06)): c.p[n].send_signal(signal.SIGSTOP); time.sleep(random.uniform(.05, .25)); c.p[n].send_signal(signal.SIGCONT)
def back_up(c):
    while not done.wait(random.uniform(0, .1)): began, t = time.time(), random.choice(TABLES); backups.append((began, {t: c.backup(t)}))
def back_up_sets(c):
    while not done.wait(random.random()):
        began = time.time(); id = until(lambda: c.call("Heatsink.CreateBackupSet", BackupName="set"))["SetId"]
        d = until(lambda: (d := c.call("Heatsink.DescribeBackupSet", SetId=id))["Set"]["Status"] != "CREATING" and d, 120, "set"); assert d["Set"]["Status"] == "AVAILABLE", d
        backups.append((began, {m["TableName"]: m["BackupArn"] for m in d["Members"]}))
def reshape(c):
    while not done.wait(.3):
        try:
            ps = c.call("Heatsink.DescribePartitions", TableName="aaa")["Partitions"]
            op, at = ("MergePartitions", random.choice(ps[1:])["FirstHash"]) if len(ps) > random.randint(1, 3) else ("SplitPartition", "%016x" % random.getrandbits(64))
            c.once("Heatsink." + op, dict(AtHash=at, TableName="aaa")); did[op] += 1
        except Err: pass
def faults(c):
    while not done.wait(random.uniform(1, 4)):
        n = random.choice(["n0", "n1", "n2"] * 2 + ["c0"]); did["fault"] += 1
        if random.random() < .5: c.kill(n); time.sleep(random.random()); c.start(n); c.ready(n)
        else: c.p[n].send_signal(signal.SIGSTOP); time.sleep(random.uniform(.2, 2)); c.p[n].send_signal(signal.SIGCONT)
def read(c, t, name): return {(t, i["pk"]["S"], i["sk"]["S"]): [x["S"] for x in i["l"]["L"]] for i in c.scan(name)}
def bound(final):
    for op in ops.values(): op["lo"], op["hi"] = op["began"], op["ended"]
    pairs, moved = [(ops[a], ops[b]) for l in final.values() for a, b in zip(l, l[1:])], True
    while moved:
        moved = False
        for a, b in pairs + pairs[::-1]:
            if a["lo"] > b["lo"] or a["hi"] > b["hi"]: b["lo"], a["hi"], moved = max(a["lo"], b["lo"]), min(a["hi"], b["hi"]), True
def judge(items, tables, began, final):
    bad, held, lacked, sets = collections.defaultdict(list), {}, {}, {at: set(l) for at, l in items.items()}
    for at, l in items.items():
        if len(sets[at]) < len(l) or final[at][:len(l)] != l: bad["no prefix"].append(at)
    for id, op in ops.items():
        has = {at: id in sets.get(at, ()) for at in op["places"] if at[0] in tables}
        if not op["ok"]:
            if any(has.values()): bad["cancelled"].append(id)
            continue
        if op["lo"] > op["hi"]: bad["out of order"].append(id)
        if len(set(has.values())) > 1: bad["torn"].append(id)
        if op["hi"] < began and not all(has.values()): bad["lost"].append(id)
        for at, yes in has.items():
            if yes: held[at[:2]] = max(held.get(at[:2], (0,)), (op["lo"], id))
            else: lacked[at[:2]] = min(lacked.get(at[:2], (9e9,)), (op["hi"], id))
    for k in held.keys() & lacked.keys():
        if lacked[k][0] < held[k][0]: bad["not one moment"].append((k, held[k][1], lacked[k][1]))
    return dict(bad)
def run():
    c = Cluster(3, 1, 3, cflags=["--ceiling", "10000"])
    pmap(lambda t: c.create(t, True, 5000, tags={"heatsink:partitions": "2", **({"heatsink:combine-writes": "on"} if "combine" in MODES else {})}), TABLES)
    if "combine" in MODES: c.call("Heatsink.PrepareTable", TableName="aaa", KeyPrefixes=["k"], Until=int(time.time()) + 900)
    pool = ThreadPoolExecutor(32)
    jobs = [pool.submit(work, c, w) for w in range(10)] + [pool.submit(pause, c, n) for n in ("r1", "r2")] + [pool.submit(back_up, c)]
    jobs += [pool.submit(f, c) for m, f in dict(sets=back_up_sets, reshape=reshape, faults=faults).items() if m in MODES]
    try: time.sleep(SECS)
    finally: done.set()
    pool.shutdown()
    if crashed := [n for n in c.argv if c.p[n].poll() is not None or "panic" in c.logs(n)]: log("CRASH", [c.logs(n)[-3000:] for n in crashed]); return True
    for j in jobs: j.result()
    final = {at: l for t in TABLES for at, l in read(c, t, t).items()}; bound(final)
    log(len(ops), "writes,", len(backups), "backups,", dict(did), "slowest %.1f s" % max(o["ended"] - o["began"] for o in ops.values()))
    def verify(i):
        began, arns = backups[i]; items = {}
        for t, arn in arns.items(): restore(c, arn, f"{t}{i}"); items.update(read(c, t, f"{t}{i}"))
        return judge(items, arns, began, final)
    wrong = [b for b in [judge(final, TABLES, time.time(), final)] + pmap(verify, range(len(backups))) if b]
    log(len(wrong), "wrong", str(wrong)[:900]); return bool(wrong)
main(run)
