"""A transaction that first asks for its prices is charged twice for its local index's entries. On a small budget it is then never served.

Each item of 1 KiB costs 1 unit and its moved entry 2, so four cost 24 in a transaction. --control has a budget so large that it doesn't ask.
"""
import time
from idle import SAVING, is_served, scoring, stocked
from rig import Cluster, main


def case(control):
    with Cluster("--nodes", "3", "--controls", "1") as cluster:
        db = cluster.client(retries={"max_attempts": 0})
        priced = scoring("priced", stocked(db, "priced", 200 if control else 40, ["ada"] * 4, 900, "KEYS_ONLY"))
        starved = scoring("starved", stocked(db, "starved", 200 if control else 5, ["ada"] * 4, 900, "KEYS_ONLY"))
        time.sleep(SAVING)
        cost, = db.transact_write_items(**priced, ReturnConsumedCapacity="INDEXES")["ConsumedCapacity"]
        print("it should cost 24, of which the table 8:", cost)
        served = is_served("24 units, of which the budget holds at least 50", db.transact_write_items, starved)
        return cost["CapacityUnits"] != 24 or not served


main(case)
