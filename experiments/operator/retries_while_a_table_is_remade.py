"""Transactions and batches over two tables are sent several times through two routers, while one table is made again and again with
other keys, and nodes are killed and paused. Each call's answers must agree with each other and with the table that stays."""
from hs import *
import random, collections
def run():
    c = Cluster(routers=2, cflags=["--ceiling", "20000"]); pmap(lambda t: c.create(t, budget=20000), ["aaa", "bbb"]); end, calls = time.time() + 40, {}
    def churn():
        while time.time() < end: c.drop("bbb"); c.create("bbb", sk=random.random() < .5, budget=20000); time.sleep(.4)
    def faults():
        while time.time() < end - 6:
            time.sleep(3); n = f"n{random.randrange(3)}"
            if CONTROL: continue
            if random.random() < .5: c.kill(n); c.start(n); c.ready(n)
            else: n = random.choice([n, "r1"]); c.p[n].send_signal(signal.SIGSTOP); time.sleep(1.5); c.p[n].send_signal(signal.SIGCONT)
    def client():
        while time.time() < end:
            k = uuid.uuid4().hex; keys = [("aaa", dict(pk=S(k + "0"))), ("aaa", dict(pk=S(k + "1"))), ("bbb", dict(pk=S(k), **random.choice([{}, dict(sk=S(1))])))]; random.shuffle(keys)
            if random.random() < .6: op, body = "TransactWriteItems", dict(ClientRequestToken=k, TransactItems=[dict(Update=dict(TableName=t, Key=key, UpdateExpression="ADD n :o", ExpressionAttributeValues={":o": N(1)})) for t, key in keys])
            else: op, body = "BatchWriteItem", dict(RequestItems={t: [dict(PutRequest=dict(Item=dict(key, n=N(1)))) for u, key in keys if u == t] for t in ("aaa", "bbb")})
            def ask(r):
                try: left = c.once(op, body, k, r).get("UnprocessedItems"); return f"left{len(left.get('aaa', []))}" if left else "ok"
                except Err as e: return f"{e.status} {e.type}" + (str(e)[str(e).find("["):] if "[" in str(e) else "")
            answers = pmap(ask, c.routers) if random.random() < .5 else [ask(random.choice(c.routers))]
            for _ in "12": time.sleep(random.random() * .3); answers.append(ask(random.choice(c.routers)))
            calls[k] = op, answers, [t for t, _ in keys]
    pmap(lambda f: f(), [churn, faults] + [client] * 40, 42); time.sleep(3)
    stored, bad = {i["pk"]["S"]: int(i["n"]["N"]) for i in c.scan("aaa")}, collections.defaultdict(list)
    for k, (op, answers, order) in calls.items():
        ns = [stored.get(k + i, 0) for i in "01"]; tx = op[0] == "T"; cancelled = [a for a in answers if "Canceled" in a]
        for what, so in dict(twice=max(ns) > 1, half=tx and ns[0] != ns[1], lost="ok" in answers and min(ns) == 0, cancelled_but_stored=any("Conflict" not in a for a in cancelled) and max(ns),
            rejected_but_stored=answers[-1].startswith("400") and max(ns), unprocessed_but_stored=answers[-1].startswith("left") and sum(ns) != 2 - int(answers[-1][4:])).items():
            if so: bad[what].append((op, order, answers, ns))
    log(len(calls), collections.Counter((op[0], a[:36]) for op, answers, _ in calls.values() for a in answers))
    for what, cases in bad.items():
        log(what, len(cases))
        for case in cases[:4]: log("  ", case)
    return bad or any("panic" in c.logs(n) for n in c.argv)
main(run)
