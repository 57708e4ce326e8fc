"""D165: an index that is asked for on a number is made on a string, if another index has that attribute as a string.

--control gives the first index another attribute."""
from balancers import *


def case(control):
    with Cluster("--nodes", "3", "--routers", "1", "--controls", "1") as c:
        db, first = c.client(), "other" if control else "score"
        make_table(db, "scores", types={first: "S"}, GlobalSecondaryIndexes=[index("first", first)])
        outcome, _ = attempt(db.update_table, TableName="scores", AttributeDefinitions=[{"AttributeName": "score", "AttributeType": "N"}],
                             GlobalSecondaryIndexUpdates=[{"Create": index("second", "score")}])
        print("adding an index on the number score:", outcome)
        if outcome == "ValidationException":
            return False
        print(await_active(db, "scores")["AttributeDefinitions"])
        outcome, _ = attempt(db.query, TableName="scores", IndexName="second", KeyConditionExpression="score = :s", ExpressionAttributeValues={":s": N(1)})
        print("querying it by a number:", outcome)
        return outcome != "OK"


main(case)
