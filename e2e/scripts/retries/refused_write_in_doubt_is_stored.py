"""Hot writes and transactions on a hot pool are in doubt as leaders are killed, paused and cut off, and routers are paused.
None that was refused may be stored, none that was done may be missing, and none may apply twice or in part.
--control: no faults. --plant: one stored write is recorded as throttled. ROUNDS=n: how many faults.
With HEATSINK_OLD, the cluster begins on that release, and each round also moves one process to the other. The upgrade is then finished under load."""
from rig.machines import *
from rig.attempts import sign, send, THROTTLED
import multiprocessing

ROUNDS = int(os.environ.get("ROUNDS", 5))
fork = multiprocessing.get_context("fork")


def named(call):
    """Returns how a call is named, and the headers of each attempt."""
    return random.choice([("sdk", lambda n: sdk(call, n)), ("own", lambda n: own(call)), ("both", lambda n: {**own(call), **sdk("s" + call, n)}), ("none", lambda n: {})])


def add(table, pk, sk):
    return dict(TableName=table, Key=dict(pk=S(pk), sk=S(sk)), UpdateExpression="ADD n :one", ExpressionAttributeValues={":one": N(1)})


def client(c, stop, out):
    while not stop.is_set():
        call = new_id()
        naming, headers = named(call)
        op, body = "UpdateItem", add("scores", "hot", call)
        if random.random() < .4:
            op, body = "TransactWriteItems", dict(TransactItems=[dict(Update=u) for u in (add("scores", "pool", "pool"), add("wallets", call, call), add("scores", call, call))])
        for attempt in range(1, 2 if naming == "none" else random.choice((2, 2, 4))):
            a = send(c, sign(op, body, headers(attempt)), random.choice(c.routers))
            if a.kind == "OK": break
        # A throttle speaks for all attempts so far, and a 503 only for its own.
        no_effect = a.kind in THROTTLED or a.kind == "TransactionCanceledException" or attempt == 1 and a.kind in ("busy", "unreachable", "unavailable")
        out.append((call, op, naming, "done" if a.kind == "OK" else "refused" if no_effect else "unknown", a.kind, a.took))
        time.sleep(max(0, .03 - a.took))


def clients(c, stop, results):
    out = []
    pmap(lambda _: client(c, stop, out), range(16), 16)
    results.put(out)


def leader(c):
    """Returns the leader of one of the hot table's partitions."""
    address = random.choice(c.parts("scores"))["Leader"]
    return next((n for n in c.addr if c.addr[n] == address), "n0")


def pause(c, *names):
    for n in names: c.p[n].send_signal(signal.SIGSTOP)
    time.sleep(random.uniform(.5, 2.5))
    for n in random.sample(names, len(names)):
        c.p[n].send_signal(signal.SIGCONT)
        time.sleep(random.uniform(0, .3))


def cut(c, n, *peers):
    c.cut(n, *peers)
    time.sleep(random.uniform(.5, 2.5))
    c.mend()


def crash(c, n):
    c.kill(n)
    time.sleep(random.uniform(0, 1))
    c.start(n)
    c.ready(n)


FAULTS = [lambda c, n: pause(c, n), crash, lambda c, n: cut(c, n, *c.routers), lambda c, n: pause(c, n, "r0"), cut,
          lambda c, n: cut(c, n, *(p for p in c.named("n") if p != n)), lambda c, n: cut(c, n, "r0")]


def run():
    c = Site(routers=2, bin=OLD or BIN, cflags=["--ceiling", "100"], rflags=["--private-network", "--accept-writes-without-id"])
    c.create("scores", sk=True, budget=150)
    c.create("wallets", sk=True, budget=1000)
    stop, results = fork.Event(), fork.Queue()
    loads = [fork.Process(target=clients, args=(c, stop, results), daemon=True) for _ in range(2)]
    for load in loads: load.start()
    atexit.register(lambda: [load.kill() for load in loads])
    for i in range(ROUNDS):
        time.sleep(2)
        if OLD:
            n = random.choice(list(c.argv))
            roll(c, OLD if c.runs[n] == BIN and random.random() < .4 else BIN, [n])
        if not CONTROL: FAULTS[i % len(FAULTS)](c, leader(c))
    if OLD: c.bin = BIN; roll(c, BIN); c.insist("upgrade", "--finish"); time.sleep(5)
    time.sleep(1)
    stop.set()
    calls = [call for _ in loads for call in results.get(timeout=120)]
    time.sleep(5)  # for any try that is still on its way
    scores, wallets = ({i["sk"]["S"]: int(i["n"]["N"]) for i in c.scan(t)} for t in ("scores", "wallets"))
    if PLANT: calls.append((*next(call for call in calls if call[3] == "done")[:3], "refused", "hot-key", 0))
    allowed = dict(done=(1,), refused=(0,), unknown=(0, 1))
    wrong = [(call, scores.get(call[0]), wallets.get(call[0])) for call in calls
             if scores.get(call[0], 0) not in allowed[call[3]] or call[1] != "UpdateItem" and scores.get(call[0]) != wallets.get(call[0])]
    if scores.get("pool", 0) != sum(wallets.values()): wrong.append(("the pool", scores.get("pool"), sum(wallets.values())))
    log(sorted(collections.Counter((op, said, kind) for _, op, _, said, kind, _ in calls).items()))
    log(sum(said == "refused" and took > .3 for *_, said, _, took in calls), "refusals took over 0.3 s;", len(wrong), "wrong:", wrong[:5], dead(c))
    assert {"done", "refused"} <= {call[3] for call in calls}
    return wrong or dead(c) or any("DATA RACE" in c.logs(n) for n in c.argv)


main(run)
