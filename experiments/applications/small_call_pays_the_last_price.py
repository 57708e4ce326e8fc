"""After one call on a large item, tiny calls on that key's other items are refused for 10 s or more, on an otherwise idle table.

It updates an item of 300 KB under the default limits, and then sends a transaction of 6 units. --put and --get send 1 unit, on a small budget.
--control sends those under another key.
"""
import sys, time
from idle import SAVING, SCORE, scoring, stocked
from rig import Cluster, N, S, attempt, main


def case(control):
    with Cluster("--nodes", "3", "--controls", "1") as cluster:
        db, on = cluster.client(retries={"max_attempts": 0}), {"TableName": "saves"}
        small = [{"pk": S("bob" if control else "ada"), "sk": N(i)} for i in (1, 2, 3)]
        budget, size, call, request = (
            (25, 200_000, db.put_item, {**on, "Item": small[0]}) if "--put" in sys.argv else
            (10, 300_000, db.get_item, {**on, "Key": small[0]}) if "--get" in sys.argv else
            (2000, 300_000, db.transact_write_items, scoring("saves", small)))
        large, = stocked(db, "saves", budget, ["ada"], size)
        time.sleep(SAVING)
        db.get_item(**on, Key=large) if "--get" in sys.argv else db.update_item(**on, Key=large, **SCORE)
        refusals, began = [], time.time()
        while time.time() < began + 30 and (answer := attempt(call, **request))[0] != "OK":
            refusals.append(answer[1]["ResponseMetadata"]["HTTPHeaders"]["x-heatsink-refusal"])
            time.sleep(0.3)
        print("%d refusals in %.1f s:" % (len(refusals), time.time() - began), *sorted(set(refusals)))
        return len(refusals) > 1


main(case)
