"""An update of a large item with a local index is refused again and again on an idle table, though that has saved up its price.

The item has 150 KB and moves in an ALL index, which costs 441 units, on a budget that holds 600. It is chance, so eight tables try.
--control has no index, and an item that costs as large a part of its budget.
"""
from concurrent.futures import ThreadPoolExecutor
from rig.idle import SCORE, is_served, stocked
from rig.sdk import Cluster, main


def case(control):
    with Cluster("--nodes", "3", "--controls", "1") as cluster, ThreadPoolExecutor(8) as pool:
        db = cluster.client(retries={"max_attempts": 0})

        def update(table):
            key, = stocked(db, table, 50, ["ada"], 376_000) if control else stocked(db, table, 60, ["ada"], 150_000, "ALL")
            return is_served(table, db.update_item, {"TableName": table, "Key": key, **SCORE}, tries=3)

        return not all(list(pool.map(update, ["saves-%d" % i for i in range(8)])))


main(case)
