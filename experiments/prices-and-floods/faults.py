#!/usr/bin/python3
"""faults.py CASE [--control]. --control leaves the trigger out.

slow    A node's link is narrow outwards, so it counts as slow. It is paused while MIB are written, returns, and another node is killed.
        Writes must be served again within 15 s. --spare kills none, and wants the partition healthy within 40 s. --control narrows no link.
deposed A table spends all its budget while its leader is cut off, and returns as its successor loses the third member.
        It may not pass 110% (LIMIT), or lose a write. --control cuts nothing."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "runbooks"))
from rig import *
import contextlib, itertools

WHOLE = {"heatsink:partitions": "1", "heatsink:reshape": "off"}


def repeat(f, threads, gap):
    """Returns the event that stops them."""
    stop = threading.Event()

    def loop():
        while not stop.wait(gap):
            with contextlib.suppress(Err):
                f()
    for _ in range(threads):
        threading.Thread(target=loop, daemon=True).start()
    return stop


def narrow(c, n):
    """Bare acknowledgements are spared, so that the node can still receive at full speed."""
    for command in ("ip link set lo mtu 1500", "tc qdisc add dev lo root handle 1: htb", "tc class add dev lo parent 1: classid 1:1 htb rate 1gbit quantum 1500",
                    "tc qdisc add dev lo parent 1:1 tbf rate 2mbit burst 16kb latency 400ms"):
        subprocess.run(command.split(), check=True)
    nft('table ip narrow { chain o { type filter hook output priority 0; meta skgid %d meta length gt 80 meta priority set "1:1"; }\n}' % c.gid(n))


def slow():
    c, items = Site(3, 1, 1, cflags=("--ceiling", "40000")), 50 * int(os.environ.get("MIB", 100))
    c.create("talk", budget=5000, tags={"heatsink:partitions": "6"}), c.create("saves", budget=40000, tags=WHOLE)
    c.fill("talk", [dict(pk=S(i), v=S("x" * 30000)) for i in range(200)])
    c.check()
    leader = lambda: next(n for n in c.addr if c.addr[n] == c.parts("saves")[0]["Leader"])
    late = next(n for n in c.named("n") if n != leader())
    is_slow = lambda: "slow 1" in c.get(late, "/metrics")[1]
    repeat(lambda: c.once("GetItem", dict(TableName="talk", Key=dict(pk=S(random.randrange(200))), ConsistentRead=True)), 12, .1)
    if not CONTROL:
        narrow(c, late), until(is_slow, 40, "slowness"), time.sleep(55)  # until its tests of itself are rare, or one would pass in the pause
    c.p[late].send_signal(signal.SIGSTOP), time.sleep(2)
    c.fill("saves", [dict(pk=S(i), v=S(os.urandom(10000).hex())) for i in range(items)])
    time.sleep(2), c.p[late].send_signal(signal.SIGCONT)
    if "--spare" in sys.argv:
        began = time.time()
        time.sleep(2)
        while not c.parts("saves")[0]["Healthy"] and time.time() < began + 70:
            time.sleep(.5)
        log("healthy, or given up, after %.1f s; slow: %s" % (waited := time.time() - began, is_slow()))
        return waited > 40
    time.sleep(.5)
    c.kill(next(n for n in c.named("n") if n not in (late, leader())))
    began = time.time()
    c.call("PutItem", _t=150, TableName="saves", Item=dict(pk=S("last")))
    log("writes were served again after %.1f s; slow: %s" % (waited := time.time() - began, is_slow()))
    return waited > 15 or len(c.scan("saves", ProjectionExpression="pk")) != items + 1


def deposed():
    c, budget, done, numbers = Site(3, 1, 1), 200, [], itertools.count()
    c.create("scores", budget=budget, tags=WHOLE), c.check()

    def write():
        k, began = str(next(numbers)), time.time()
        c.once("PutItem", dict(TableName="scores", Item=dict(pk=S(k))))
        done.append((time.time(), began, k))
    stop, nodes = repeat(write, 16, .02), c.named("n")
    for _ in range(12):
        first = next(n for n in nodes if c.addr[n] == until(lambda: c.parts("scores")[0]["Leader"]))
        others = [n for n in nodes if n != first]
        if not CONTROL:
            c.cut(first, *others), time.sleep(random.uniform(.45, 1.1)), c.mend(), c.cut(*others), time.sleep(random.uniform(.3, 1)), c.mend()
        time.sleep(2)
    stop.set(), time.sleep(1), done.sort()
    most = max(sum(start <= b and e <= start + 10 for e, b, _ in done) for _, start, _ in done[::5]) / budget / 10
    lost = {k for *_, k in done} - {i["pk"]["S"] for i in c.scan("scores")}
    log(f"{len(done)} writes, {len(lost)} lost, at most {most:.0%} in 10 s, longest gap {max(b[0] - a[0] for a, b in zip(done, done[1:])):.2f} s")
    return bool(lost) or most > float(os.environ.get("LIMIT", 1.1))


main({"slow": slow, "deposed": deposed}[sys.argv[1]])
