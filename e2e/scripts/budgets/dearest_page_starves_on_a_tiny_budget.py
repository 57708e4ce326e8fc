import os, sys
from rig.sdk import *


def case(control):
    """Two items make a page of 10 units, or in the control of 9."""
    with Cluster("--nodes", "3", "--controls", "1") as cluster:
        db, once = cluster.client(), cluster.client(retries={"total_max_attempts": 1})
        make_table(db, "saves", ("pk", "sk"), ProvisionedThroughput={"ReadCapacityUnits": 1, "WriteCapacityUnits": 240})
        for slot in "ab":
            db.put_item(TableName="saves", Item={"pk": S("ada"), "sk": S(slot), "save": S("x" * (17 if control else 19) * 1024)})
        began, answers = time.time(), []
        while time.time() - began < 65 and "OK" not in answers:
            answers.append(attempt(once.query, TableName="saves", ConsistentRead=True, KeyConditionExpression="pk = :p", ExpressionAttributeValues={":p": S("ada")})[0])
            time.sleep(0.5)
        print(answers[-1], "after %d calls and %.0f s" % (len(answers), time.time() - began))
        return "OK" not in answers


main(case)
