"""A transaction that is too large for its budget is told the least that would serve it. With that budget it is never served.

--control gives it a fifth more.
"""
import re
from rig.idle import is_served, scoring, set_budget, stocked
from rig.sdk import Cluster, attempt, main


def case(control):
    with Cluster("--nodes", "3", "--controls", "1") as cluster:
        db = cluster.client(retries={"max_attempts": 0})
        keys = stocked(db, "saves", 5, ["ada", "bob", "cy"], 20_000)
        message = attempt(db.transact_write_items, **scoring("saves", keys))[1]["Error"]["Message"]
        print(message)
        least = int(re.search(r"least write budget that would is (\d+)", message)[1])
        set_budget(db, "saves", least + (least // 5 + 1 if control else 0))
        return not is_served("TransactWriteItems", db.transact_write_items, scoring("saves", keys))


main(case)
