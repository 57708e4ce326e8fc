import os, sys
from rig.transactions import *


def case(control):
    """Each transaction costs under 5 s of its table's budget, and follows 11 idle seconds."""
    with Cluster() as c:
        results = {}

        def trial(budget, count, kib, how):
            table = f"{how}-{budget}-{count}"
            c.table(table, budget=budget, tags={"partitions": None, "reshape": None})
            items = [{"pk": S(f"k{i}"), "data": S("x" * (kib * 1024 - 100))} for i in range(count)]
            for it in items:
                c.must("PutItem", {"TableName": table, "Item": it})
            answers = []
            for _ in range(3):
                time.sleep(11)
                if control:  # the same items at the same price, which the request shows
                    answers.append(c.transact([{"Put": {"TableName": table, "Item": it}} for it in items]))
                elif how == "update":
                    answers.append(c.transact([add(table, it["pk"]["S"]) for it in items]))
                else:
                    answers.append(c.call("TransactGetItems", {"TransactItems": [{"Get": {"TableName": table, "Key": {"pk": it["pk"]}}} for it in items]}))
            results[f"budget {budget}, {'put' if control else how} {count} items of {kib} KiB"] = answers

        trials = [(40, 11, 8, "update"), (100, 30, 8, "update"), (100, 50, 4, "update")] + [(40, 24, 16, "get")] * (not control)
        threads = [threading.Thread(target=trial, args=t) for t in trials]
        [t.start() for t in threads]
        [t.join() for t in threads]
        assert len(results) == len(trials)
        for name, answers in results.items():
            print(name + ":", ", ".join(f"{a.status} {a.refusal} ({a.took:.1f} s)" for a in answers))
        return any(all(a.status != 200 for a in answers) for answers in results.values())


main(case)
