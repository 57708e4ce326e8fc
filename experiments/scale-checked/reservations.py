"""Reservations on a hot pool pile up while its partners' table stalls. The pool's table must stay within its budget.
Run it with e2e/scripts/run, by its absolute path."""
from rig.machines import *
from rig.attempts import sign, send
import multiprocessing, bisect
fork = multiprocessing.get_context("fork"); BUDGET = 120
def add(table, pk): return dict(Update=dict(TableName=table, Key=dict(pk=S(pk)), UpdateExpression="ADD n :one", ExpressionAttributeValues={":one": N(1)}))
def clients(c, stop, q):
    out = []
    def one(_):
        while not stop.is_set():
            pool = random.choice(("pool", "pool", "pool", "big")); who = new_id() if random.random() < .8 else "shared"; began = time.time()
            a = send(c, sign("TransactWriteItems", dict(TransactItems=[add("pools", pool), add("wallets", who)]), sdk(new_id())), random.choice(c.routers))
            out.append((began, time.time(), a.kind, pool)); time.sleep(max(0, .25 - a.took))
    pmap(one, range(60), 60); q.put(out)
def run():
    c = Site(nodes=6, routers=2, cflags=["--ceiling", "1000"]); tags = {"heatsink:partitions": "1"}
    c.create("pools", budget=BUDGET, tags=dict(tags, **({"heatsink:combine-writes": "on"} if CONTROL else {}))); c.create("wallets", budget=1000, tags=tags)
    c.call("PutItem", TableName="pools", Item=dict(pk=S("big"), v=S("x" * 2500)))
    stop, q = fork.Event(), fork.Queue(); loads = [fork.Process(target=clients, args=(c, stop, q), daemon=True) for _ in range(2)]
    [l.start() for l in loads]; name = {a: n for n, a in c.addr.items()}
    for i in range(24):
        time.sleep(2.5); w, p = c.parts("wallets")[0], c.parts("pools")
        if i % 3 == 0: c.cli("split", "pools", "--around", "pool")
        elif i % 3 == 1 and len(p) > 1: c.cli("merge", "pools", "--at", p[1]["FirstHash"])
        victims = [name[a] for a in w["Replicas"] if a != w["Leader"]]
        for n in victims: c.p[n].send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(.2, 1.8))
        for n in victims: c.p[n].send_signal(signal.SIGCONT)
    stop.set(); calls = [x for _ in loads for x in q.get()]; done = [x for x in calls if x[2] == "OK"]; cost = lambda x: 6 if x[3] == "big" else 2
    strict = max(sum(cost(x) for x in done if x[0] >= s and x[1] <= s + 10) for s, *_ in done[::3]); loose = max(sum(cost(x) for x in done if s <= x[1] <= s + 10) for _, s, *_ in done[::3])
    pools = sum(int(i.get("n", N(0))["N"]) for i in c.scan("pools")); wallets = sum(int(i["n"]["N"]) for i in c.scan("wallets"))
    log(collections.Counter(x[2] for x in calls), "within: %.0f%%, by answers: %.0f%%" % (strict * 10 / BUDGET, loose * 10 / BUDGET), pools, wallets, dead(c))
    return strict > 11 * BUDGET or pools != wallets or dead(c)
main(run)
