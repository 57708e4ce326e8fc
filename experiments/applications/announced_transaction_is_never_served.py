"""A transaction on announced keys is refused as hot-key at every try, though its table is idle and far within its limits.

It updates ten items of 10 KB, which costs 200 units, on a budget of 2,000. With --read it reads ten of 90 KB, for 440.
With --index it updates three of 1 KB that have a local index, for 18 units of 25. --prompt tries every half second. --control announces other keys.
"""
import sys, time
from idle import is_served, scoring, stocked
from rig import Cluster, main
from wire import Wire


def case(control):
    with Cluster("--nodes", "3", "--controls", "1") as cluster:
        db = cluster.client(retries={"max_attempts": 0})
        budget, items, *shape = (25, 3, 900, "KEYS_ONLY") if "--index" in sys.argv else (2000, 10, 90_000 if "--read" in sys.argv else 10_000)
        keys = stocked(db, "cups", budget, ["cup#%d" % i for i in range(items)], *shape)
        event = {"TableName": "cups", "KeyPrefixes": ["league#" if control else "cup#"], "Until": time.time() + 3600}
        assert Wire(cluster).insist("Heatsink.PrepareTable", event)[0] == "OK"
        pace = {"gap": 0.5, "tries": 40} if "--prompt" in sys.argv else {"gap": 5, "tries": 8}
        if "--read" in sys.argv:
            return not is_served("TransactGetItems", db.transact_get_items, {"TransactItems": [{"Get": {"TableName": "cups", "Key": k}} for k in keys]}, **pace)
        return not is_served("TransactWriteItems", db.transact_write_items, scoring("cups", keys), **pace)


main(case)
