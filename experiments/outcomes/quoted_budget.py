"""Small transactions on stored items of 8 KiB, far over the budget. No 10 s may admit over 110% of it, and some must be served. LIMIT=0.1 shows the failure."""
import random
from common import *


def case(_):
    with Cluster() as c:
        budgets, done = {"small": 100, "large": 400}, []
        for t, budget in budgets.items():
            c.table(t, 4, 2000)
            for i in range(200):
                c.must("PutItem", {"TableName": t, "Item": {"pk": S(f"k{i}"), "pad": S("x" * 8000)}})
            c.must("UpdateTable", {"TableName": t, "ProvisionedThroughput": {"ReadCapacityUnits": budget, "WriteCapacityUnits": budget}})
            c.active(t)
        until = time.time() + 35

        def client(t, router):
            while time.time() < until:
                n, began = random.randint(2, 14), time.time()
                if c.transact([add(t, f"k{i}") for i in random.sample(range(200), n)], router=router).status == 200:
                    done.append((t, began, time.time(), 16 * n))
                time.sleep(.1)
        for thread in [spawn(client, t, i % 2) for t in budgets for i in range(int(os.environ.get("CLIENTS", 12)))]:
            thread.join()
        wrong = False
        for t, budget in budgets.items():
            own = [d for d in done if d[0] == t]
            most = max((sum(u for _, b, e, u in own if b >= start and e <= start + 10) for _, start, _, _ in own), default=0) / budget / 10
            print(f"{t}: {len(own)} commits, {sum(d[3] for d in own) / budget / 35:.0%} of the budget, at most {most:.0%} in 10 s")
            wrong |= not 0 < most <= float(os.environ.get("LIMIT", 1.1))
        return wrong


main(case)
