"""A transaction that first asks for its prices is charged twice for its local index's entries. On a small budget it is then never served.

Each item of 1 KiB costs 1 unit and its moved entry 2, so four cost 24 in a transaction. --control has a budget so large that it doesn't ask.
With --ceiling, an item of 100 KB that costs 588 is called too large for a ceiling that holds 725. Then --control has it alone in its transaction.
"""
import sys, time
from idle import SAVING, is_served, scoring, stocked
from rig import Cluster, attempt, main


def is_called_too_large(db, control):
    keys = stocked(db, "saves", 2000, ["ada"], 100_000, "ALL") + ([] if control else [{"pk": {"S": "bob"}, "sk": {"N": "0"}}])
    time.sleep(SAVING)
    kind, answer = attempt(db.transact_write_items, **scoring("saves", keys))
    print(kind, answer.get("Error", {}).get("Message"))
    return "too large" in str(answer)


def case(control):
    with Cluster("--nodes", "3", "--controls", "1") as cluster:
        db = cluster.client(retries={"max_attempts": 0})
        if "--ceiling" in sys.argv:
            return is_called_too_large(db, control)
        priced = scoring("priced", stocked(db, "priced", 200 if control else 40, ["ada"] * 4, 900, "KEYS_ONLY"))
        starved = scoring("starved", stocked(db, "starved", 200 if control else 5, ["ada"] * 4, 900, "KEYS_ONLY"))
        time.sleep(SAVING)
        cost, = db.transact_write_items(**priced, ReturnConsumedCapacity="INDEXES")["ConsumedCapacity"]
        print("it should cost 24, of which the table 8:", cost)
        served = is_served("24 units, of which the budget holds at least 50", db.transact_write_items, starved)
        return cost["CapacityUnits"] != 24 or not served


main(case)
