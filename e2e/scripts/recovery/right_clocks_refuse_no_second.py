"""Every clock is right, while nodes and control processes are paused, starved and restarted. No second may be refused, and restores must be exact."""
from rig.pasts import *


def run():
    c = Site(controls=3, cflags=["--ceiling", "5000", "--ship-every", "3s"]); past, recovery, tables = Past(c), Recovery(c), ["gold", "pool", "idle"]
    for t in tables: c.create(t, tags={"heatsink:partitions": "4"}); recovery.turn(t)
    past.open_accounts(tables[:2]); past.keep(past.pay, .1); past.keep(lambda: past.mix("w", tables[:2]), .1)
    seconds, nodes, controls = [recovery.reach(*tables)], c.named("n"), c.named("c")

    def pause(names, length):
        for name in names: c.p[name].send_signal(signal.SIGSTOP)
        time.sleep(length)
        for name in names: c.p[name].send_signal(signal.SIGCONT)

    def starve(names, length):
        for _ in range(length // 4): pause(names, 3.95); time.sleep(.05)

    def restart(names, length):
        for name in names: c.kill(name)
        time.sleep(length)
        for name in names: c.start(name)

    for fault in pause, starve, restart:
        for names in nodes[:1], nodes[1:], controls[:2], controls[1:], nodes + controls:
            fault(names, 8); seconds.append(int(time.time()) - 1); time.sleep(4); log(fault.__name__, names, date(seconds[-1]))
    recovery.reach(*tables); past.stop()
    wrong = [f"{t} has {[(date(a), date(b)) for a, b in w]}" for t in tables if len(w := recovery.windows(t)) != 1]
    for second in seconds: wrong += past.wrong_at(second, restored(recovery, second, tables[:2]))[:3]
    for line in wrong: log("WRONG", line)
    return wrong


main(run)
