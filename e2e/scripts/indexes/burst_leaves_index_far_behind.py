"""After a burst of 3 s, a global index shows almost none of its items for half a minute, and small writes are refused (P66, P79).

docs/indexes.md says that writes are refused once an index is about 10 s behind. But its room is at least 256 changes, and
each key pays for its entry a little at a time, in turn, so all arrive at the end. --control gives the index the table's budget.
"""
import os, time
from concurrent.futures import ThreadPoolExecutor
from rig.sdk import Cluster, S, attempt, index, main, make_table


def budget(units): return {"ProvisionedThroughput": {"ReadCapacityUnits": 2000, "WriteCapacityUnits": units}}
def player(name, size): return {"pk": S(name), "guild": S("of-" + name), "bag": S("x" * size)}


def case(control):
    with Cluster("--nodes", "3", "--controls", "1") as cluster:
        db, once = cluster.client(), cluster.client(retries={"total_max_attempts": 1})
        make_table(db, "players", types={"guild": "S"}, GlobalSecondaryIndexes=[{**index("by-guild", "guild"), **budget(2000 if control else 20)}], **budget(2000))
        began = time.time()
        with ThreadPoolExecutor(4) as pool:
            written = list(pool.map(lambda i: attempt(once.put_item, TableName="players", Item=player("p%d" % i, 9000))[0], range(800))).count("OK")
        print("  %d items were acknowledged in %.1f s" % (written, time.time() - began))
        while time.time() - began < float(os.environ.get("PATIENCE", 30)):
            time.sleep(15)
            shown = sum(page["Count"] for page in db.get_paginator("scan").paginate(TableName="players", IndexName="by-guild", Select="COUNT"))
            told = [attempt(once.put_item, TableName="players", Item=player("new-%f" % time.time(), 1))[0] for _ in range(5)]
            print("  after %.0f s the index shows %d of them, and %d of 5 small writes to new keys are served" % (time.time() - began, shown, told.count("OK")), set(told))
            if shown >= written and set(told) == {"OK"}:
                return False
        return True


main(case)
