"""retries_after_restores.py SEED ROUNDS. Clients add to shared counters in two tables, singly and in transactions, beside splits, merges,
kills, pauses and cuts. A set is made meanwhile. Both tables are then deleted and restored, and EVERY write is sent again under its ID.
Each counter must end at the number of its writes, and each write that the set holds must get its first result.
--plant=id retries one write under a new ID. --hop then takes a table through another name and two more restores, with retries after each."""
from hs import *
import random
TABLES, KEYS = ("ledger", "wallets"), 12
def run():
    random.seed(sys.argv[1]); c = Cluster(4, routers=2, cflags=["--ceiling", "20000"], nflags=["--backup-rate", "1"]); bad = []
    nft = lambda rules: subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    def add(t, k): return dict(TableName=t, Key=dict(pk=S(k)), UpdateExpression="ADD n :o", ExpressionAttributeValues={":o": N(1)})
    def send(w, secs=90):
        if len(w["on"]) > 1: c.call("TransactWriteItems", _t=secs, ClientRequestToken=w["id"], TransactItems=[dict(Update=add(*x)) for x in w["on"]])
        else: return int(c.call("UpdateItem", _id=w["id"], _t=secs, ReturnValues="ALL_NEW", **add(*w["on"][0]))["Attributes"]["n"]["N"])
    def insist(w):
        for _ in range(100):
            try: return send(w)
            except Err as e:
                if e.type not in ("TransactionCanceledException", "TransactionConflictException"): raise
                last = e; time.sleep(.1)
        raise last
    counters = lambda: {(t, x["pk"]["S"]): int(x["n"]["N"]) for t in TABLES for x in c.scan(t, ProjectionExpression="pk, n") if "n" in x}
    for t in TABLES: c.create(t, budget=20000, tags={"heatsink:partitions": "4"}); c.fill(t, [dict(pk=S(i), v=S(os.urandom(25000).hex())) for i in range(120)])
    for round in range(int(sys.argv[2])):
        want, writes, stop = counters(), [], threading.Event()
        def write():
            while not stop.wait(.01):
                k = random.randrange(KEYS); on = random.choice([[(t, f"{p}{k}") for t in TABLES] for p in ("pair", "c")] + [[(t, f"c{k}")] for t in TABLES] + [[("wallets", "hot")]] * 2)
                w = dict(id=uuid.uuid4().hex, on=on); writes.append(w)
                try: w["first"] = insist(w); w["acked"] = time.time()
                except Err as e: bad.append(("failed", str(e)))
        def reshape():
            while not stop.wait(.7):
                try:
                    t = random.choice(TABLES); ps = c.call("Heatsink.DescribePartitions", _t=0, TableName=t)["Partitions"]
                    if len(ps) < 6: c.call("Heatsink.SplitPartition", _t=0, TableName=t, AtHash="%016x" % random.getrandbits(64))
                    else: c.call("Heatsink.MergePartitions", _t=0, TableName=t, AtHash=random.choice(ps[1:])["FirstHash"])
                except Err: pass
        def fault():
            time.sleep(random.random() * 2); n, how = random.choice(["c0", "n0", "n1", "n2", "n3"]), random.choice(["kill", "pause", "cut"]); log(how, n)
            if how == "kill": c.kill(n); time.sleep(2); c.start(n)
            elif how == "pause": c.p[n].send_signal(signal.SIGSTOP); time.sleep(3); c.p[n].send_signal(signal.SIGCONT)
            else: nft("table inet cut { chain c { type filter hook input priority 0; tcp dport %s drop; }; }" % c.addr[n].split(":")[1]); time.sleep(3); nft("delete table inet cut")
        def amid_faults(*command):
            p = c.spawn(*command); fault(); p.poll() is None and fault(); out = p.communicate(timeout=120)[0]; assert p.returncode == 0, out
        threads = [threading.Thread(target=f, daemon=True) for f in [write] * 8 + [reshape]]
        for t in threads: t.start()
        time.sleep(2); asked = time.time(); amid_faults("backup-all"); stop.set()
        for t in threads: t.join()
        for w in writes:
            for x in w["on"]: want[x] = want.get(x, 0) + 1
        def compare(when): got = counters(); bad.extend((when, x, got.get(x), n) for x, n in want.items() if got.get(x) != n)
        compare("before the restore"); pmap(c.drop, TABLES); amid_faults("restore-all", max(s["SetId"] for s in c.sets())); held = counters()
        bad += [("half a transaction", k) for _, k in want if k.startswith("pair") and held.get(("ledger", k)) != held.get(("wallets", k))]
        if PLANT: writes[0]["id"] = "new"
        for w, again in zip(writes, pmap(insist, writes, 8)):
            if again is None: continue
            if w["first"] <= held.get(w["on"][0], 0): bad += [("another result", w, again)] * (again != w["first"])
            elif w["acked"] < asked: bad.append(("not in the set", w))
        compare("after the retries"); log(len(writes), "writes; the set lacked", sum(want.values()) - sum(held.values()), "of their additions;", bad[:4])
        if bad: return True
    if "--hop" in sys.argv:
        def restore(arn, t): c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName=t); c.active(t)
        def attempt(w):
            try: send(w, 0); return 200
            except Err as e: return e.status
        restore(c.backup("wallets"), "other")
        for source in ("other", "wallets", "wallets"):
            arn = c.backup(source); c.drop("wallets"); restore(arn, "wallets"); c.kill("c0"); c.start("c0"); c.ready(); time.sleep(3)
            answers = pmap(attempt, writes, 8); compare("from " + source); log({a: answers.count(a) for a in set(answers)}, bad[:4])
    return bad
main(run)
