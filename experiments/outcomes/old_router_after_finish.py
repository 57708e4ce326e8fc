"""A router of 0.3 is paused while the upgrade is finished, and then gets the retry of a cancelled transaction. The control upgrades it too."""
from common import *


def case(control):
    with old_cluster() as c:
        c.table("players", partitions=2, budget=200)
        for r in (0, 1):
            assert c.transact([add("players", f"k{i}") for i in range(8)], router=r).status == 200
        straggler = c.routers[1]
        upgrade(c, [p for p in c.procs if control or p is not straggler])
        c.get("players", "k0", 0), c.get("players", "k0", 1)
        c.signal(straggler, signal.SIGSTOP)
        began = time.time()
        while not control and command(c, "remove", straggler["address"]).returncode:  # as "upgrade --finish" advises
            assert time.time() < began + 100
            time.sleep(1)
        print(finish(c, 100), f"after {time.time() - began:.0f} s")
        time.sleep(1)
        buy = [add("players", "k0", -10, ConditionExpression="attribute_not_exists(pk)"), add("players", "k1", 10)]
        c.get("players", "k0", 0)
        first = c.transact(buy, "buy")
        print("first:", first)
        assert first.codes
        c.signal(straggler, signal.SIGCONT)
        answers = []
        for _ in range(4):
            answers.append(c.transact(buy, "buy", 1))
            print("retry:", answers[-1], "| the router lives:", c.alive(straggler))
            time.sleep(0.3)
        return any(a.status == 200 for a in answers)


main(case)
