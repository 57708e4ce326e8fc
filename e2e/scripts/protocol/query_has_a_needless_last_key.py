"""D168: a Query whose Limit is reached at the last key that its condition allows has a LastEvaluatedKey, though nothing can follow.

--control gives no Limit."""
from rig.sdk import *


def case(control):
    with Cluster("--nodes", "3", "--routers", "1", "--controls", "1") as c:
        db, found = c.client(), []
        for name, keys, condition in ("plain", ("pk",), "pk = :a"), ("sorted", ("pk", "sk"), "pk = :a AND sk = :a"):
            make_table(db, name, keys)
            db.put_item(TableName=name, Item={"pk": S("a"), "sk": S("a")})
            page = db.query(TableName=name, KeyConditionExpression=condition, ExpressionAttributeValues={":a": S("a")}, **({} if control else {"Limit": 1}))
            found.append(page.get("LastEvaluatedKey"))
        print("LastEvaluatedKey:", found)
        return any(found)


main(case)
