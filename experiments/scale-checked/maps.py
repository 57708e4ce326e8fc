"""Routers restart, and control is killed and paused, while tables are deleted and made again with other keys, and access keys are revoked.
Run it with e2e/scripts/run, by its absolute path."""
from rig.machines import *
def run():
    c = Site(controls=3, routers=3); c.routers = ["r0"]; stop = threading.Event(); wrong = []; counts = collections.Counter()
    pmap(lambda i: c.create(("filler-%03d" if i % 2 else "table-2-filler-%03d") % i, budget=100, tags={"heatsink:partitions": "100"}), range(50), 2)  # too many for one part
    def at(r, op, body, key=(AK, SK)):
        try: return "OK", c.once(op, body, r=r, key=key)
        except Err as e: return e.type, str(e)
    def churn(t):
        n = 0
        while not stop.is_set():
            n += 1; sk = n % 2 == 0
            c.create(t, sk=sk, wait=False); c.active(t, 200); item = dict(pk=S("a"), **(dict(sk=S("s")) if sk else {}))
            c.call("PutItem", TableName=t, Item=dict(item, n=N(n)), _t=200)
            for r in ("r1", "r2"):
                began, seen = time.time(), collections.Counter()
                while (a := at(r, "GetItem", dict(TableName=t, Key=item, ConsistentRead=True)))[0] != "OK" and time.time() < began + 60: seen[a[0]] += 1; time.sleep(.05)
                counts.update(seen.keys()); counts["reads"] += 1
                if a[0] != "OK" or a[1].get("Item", {}).get("n") != N(n) or "ResourceNotFoundException" in seen: wrong.append((t, n, r, a, seen)); log("WRONG", wrong[-1])
            c.call("DeleteTable", TableName=t, _t=200); until(lambda: at("r0", "DescribeTable", dict(TableName=t))[0] == "ResourceNotFoundException", 200)
            for r in ("r1", "r2"):
                if (a := at(r, "GetItem", dict(TableName=t, Key=item, ConsistentRead=True)))[0] == "OK": wrong.append(("deleted", t, r, a)); log("WRONG", wrong[-1])
    def keys():
        while not stop.is_set():
            k = c.call("Heatsink.CreateAccessKey", Tables=["*"], Rights=["read"], Comment="x" * 100, _t=200)["AccessKey"]; key = k["AccessKeyId"], k["SecretAccessKey"]
            c.call("Heatsink.RevokeAccessKey", AccessKeyId=key[0], _t=200); counts["keys"] += 1
            for r in ("r1", "r2"):
                if not poll(lambda: at(r, "GetItem", dict(TableName="filler-001", Key=dict(pk=S("a"))), key)[0] not in ("OK",), 30): wrong.append(("key", r))
    threads = [bg(churn, "table-%d" % i) for i in range(6)] + [bg(keys)]
    for i in range(50):
        r = ("r1", "r2")[i % 2]; c.kill(r); c.start(r); time.sleep(random.random() * .4)
        if i % 5 == 4:
            e = c.elected()
            if i % 10 == 4: c.kill(e); c.start(e)
            else: c.p[e].send_signal(signal.SIGSTOP); time.sleep(3); c.p[e].send_signal(signal.SIGCONT)
        c.ready(r); time.sleep(random.random())
    stop.set(); [t.join() for t in threads]
    races = [n for n in c.argv if "DATA RACE" in c.logs(n)]
    for n in races: log(c.logs(n)[c.logs(n).index("DATA RACE"):][:4000])
    log(counts, wrong[:5], dead(c), races); return wrong or dead(c) or races
main(run)
