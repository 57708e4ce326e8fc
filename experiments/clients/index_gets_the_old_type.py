"""UpdateTable is asked for an index on a number, succeeds, and makes one on a string, after which every number is rejected.

The client changes the type of an index's key: it deletes the index, and repeats the call that makes it again until that is accepted.
The router takes the type from a description that it has just read, and control doesn't check that the old index was gone by then.
--control waits until the old index is gone. $PAUSE is the seconds between the client's calls.
"""
import os, time
from rig import Cluster, N, S, attempt, await_active, index, main, make_table


def case(control):
    wrong = 0
    with Cluster("--nodes", "3", "--controls", "3") as cluster:
        db = cluster.client()
        for i in range(20):
            table = make_table(db, "players-%d" % i, types={"guild": "S"}, GlobalSecondaryIndexes=[index("by-guild", "guild")])
            db.update_table(TableName=table, GlobalSecondaryIndexUpdates=[{"Delete": {"IndexName": "by-guild"}}])
            if control:
                await_active(db, table)
            deadline = time.time() + 60
            while attempt(db.update_table, TableName=table, AttributeDefinitions=[{"AttributeName": "guild", "AttributeType": "N"}],
                          GlobalSecondaryIndexUpdates=[{"Create": index("by-guild", "guild")}])[0] != "OK":
                if time.time() > deadline:
                    raise RuntimeError("the index was never made")
                time.sleep(float(os.environ.get("PAUSE", 0)))
            types = {d["AttributeName"]: d["AttributeType"] for d in await_active(db, table)["AttributeDefinitions"]}
            kind, answer = attempt(db.put_item, TableName=table, Item={"pk": S("ada"), "guild": N(7)})
            if types["guild"] != "N":
                wrong += 1
                print(table, types, kind, answer.get("Error", {}).get("Message"))
    print("%d of 20 indexes have the wrong type" % wrong)
    return wrong > 0


main(case)
