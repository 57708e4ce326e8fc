"""Quiet players write at a third of their budget. "power": every machine reboots but one stays down, and trust-disks ends the wait; none may be throttled.
"deaf": a follower is cut off for a moment, and then no node can reach the leader's port; no write may wait for 1.5 s. --control cuts no follower off.
--late leaves 7 s between the two faults, not 0.8, and --pause pauses the leader too."""
from rig.holder import *
import itertools


def run():
    c = Site(3, 1, 3)
    c.create("scores", sk=True, budget=300, tags={"heatsink:partitions": "1", "heatsink:reshape": "off"})
    c.check()
    answers, running = [], True

    def play(i):
        answer = send(c, sign("PutItem", put(i % 3000, i), sdk(new_id())), c.routers[i % 3])
        answers.append((time.time() - answer.took, i, answer))

    def offer():
        with ThreadPoolExecutor(400) as pool:
            for i in itertools.takewhile(lambda _: running, itertools.count()):
                pool.submit(play, i)
                time.sleep(.01)

    (load := threading.Thread(target=offer, daemon=True)).start()
    time.sleep(3)
    slow = []
    if sys.argv[1] == "power":
        pmap(c.kill, list(c.argv))
        for n in c.argv:
            n == "n2" or c.reboot(n)
        time.sleep(8)
        log(c.insist("trust-disks", "--secrets", "secrets", "--yes", c.addr["c0"], c.addr["n0"])[-60:])
        time.sleep(15)
    for _ in range(6 * (sys.argv[1] == "deaf")):
        leader = next(n for n in c.addr if c.addr[n] == until(lambda: c.parts("scores")[0]["Leader"]))
        others = [n for n in c.named("n") if n != leader]
        if not CONTROL:
            c.cut(random.choice(others)), time.sleep(random.uniform(1, 2.5)), c.mend(), time.sleep(7 if has("late") else .8)
        began = time.time()
        if has("pause"):
            c.p[leader].send_signal(signal.SIGSTOP)
        nft("table ip cut { chain o { type filter hook output priority 0; %s; }\n}" % "; ".join(f"meta skgid {c.gid(n)} tcp dport {c.addr[leader][-5:]} drop" for n in others))
        time.sleep(3), c.mend(), c.p[leader].send_signal(signal.SIGCONT), time.sleep(6)
        slow.append(round(max(a.took for at, _, a in answers if began - .1 < at < began + 2), 2))
    running = False
    load.join()
    kinds, lost = collections.Counter(a.kind for *_, a in answers), {str(i) for _, i, a in answers if a.kind == "OK"} - stored(c)
    log(dict(kinds), len(lost), "lost; the longest waits:", slow)
    return bool(lost) or any(kinds[k] for k in THROTTLED) or any(wait > 1.5 for wait in slow)


main(run)
