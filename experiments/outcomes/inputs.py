"""Random expressions must be judged as $OLD_BIN judges them, reads of a global index must not name what it lacks, and writes need an ID.
HEATSINK=$OLD_BIN fails the last two."""
import random
from common import *

VALUES = {":s": S("é" * 300), ":t": S("N"), ":n": N("9" * 38), ":m": N("-1e-130"), ":b": {"B": "AAAA" * 200}, ":l": {"L": [S("abc")] * 200},
          ":o": {"M": {"k" * 300: S("v")}}, ":e": {"SS": [str(i) for i in range(200)]}, ":f": {"NS": [str(i) for i in range(200)]}, ":y": {"BOOL": True}}
TESTS = ["_ BETWEEN _ AND _", "attribute_type(_, _)", "_ = _", "_ < _", "begins_with(_, _)", "contains(_, _)", "_ IN (_, _)", "attribute_exists(_)", "NOT _"]
UPDATES = ["SET a = _", "SET a = _ + _", "SET a = _, _ = _", "ADD _ _", "REMOVE _, _", "SET b = list_append(_, _)", "DELETE _ _"]


def answers(c):
    dice, got = random.Random(1), []
    c.table("fuzz", 16, 8000)
    for i in range(3000):
        op, param, form = dice.choice([("DeleteItem", "ConditionExpression", " OR ".join(dice.sample(TESTS, dice.randint(1, 2)))),
                                       ("UpdateItem", "UpdateExpression", dice.choice(UPDATES))] * 3 + [("GetItem", "ProjectionExpression", "a, _")])
        text = " ".join(w if "_" not in w else "".join(
            dice.choice([*VALUES, "a", "a", "b", "a.b", "a[0]", "size(a)", "size(:l)", ":x", "#x", "name"]) if ch == "_" and not w[j + 1:j + 2].isalpha() else ch
            for j, ch in enumerate(w)) for w in form.split())
        used = {k: v for k, v in VALUES.items() if k in text}
        a = c.call(op, {"TableName": "fuzz", "Key": {"pk": S(str(i))}, param: text, **({"ExpressionAttributeValues": used} if used else {})})
        got.append((text, a.kind, a.body.get("message", "")[:100]))
    return got


def case(_):
    with old_cluster() as c:
        old = answers(c)
    with Cluster() as c:
        wrong = [pair for pair in zip(old, answers(c)) if pair[0] != pair[1]]
        print(sum(a[1] != "ValidationException" for a in old), "of", len(old), "expressions were valid")
        c.table("players", 1, 200, attributes=[{"AttributeName": "g", "AttributeType": "S"}], GlobalSecondaryIndexes=[{
            "IndexName": "by-g", "KeySchema": [{"AttributeName": "g", "KeyType": "HASH"}], "Projection": {"ProjectionType": "INCLUDE", "NonKeyAttributes": ["zed", "kept"]},
            "ProvisionedThroughput": {"ReadCapacityUnits": 200, "WriteCapacityUnits": 20}}])
        for name in ("pk", "kept", "zed", "lost"):
            modern = {"KeyConditionExpression": "g = :g", "ExpressionAttributeValues": {":g": S("x")}}
            older = {"KeyConditions": {"g": {"ComparisonOperator": "EQ", "AttributeValueList": [S("x")]}}}
            for op in ("Query", "Scan"):
                for key, more in [(modern, {"FilterExpression": f"attribute_not_exists({name})"}), (modern, {"FilterExpression": f"NOT size({name}) = zed.x", "Select": "COUNT"}),
                                  (modern, {"ProjectionExpression": name}), (older, {"AttributesToGet": [name]}), (older, {op + "Filter": {name: {"ComparisonOperator": "NULL"}}})]:
                    a = c.call(op, {"TableName": "players", "IndexName": "by-g", **(key if op == "Query" else {}), **more})
                    if a.kind != ("ValidationException" if name == "lost" else "OK"):
                        wrong.append((op, more, str(a)))
        router = c.routers[0]
        router["argv"] = [w for w in router["argv"] if "accept-writes-without-id" not in w]
        upgrade(c, [router])
        c.local.__dict__.clear()  # its connection has gone
        put, key = {"TableName": "players", "Item": {"pk": S("a")}}, {"TableName": "players", "Key": {"pk": S("a")}}
        for op, body in {"PutItem": put, "DeleteItem": key, "UpdateItem": key, "TransactWriteItems": {"TransactItems": [{"Put": put}], "ClientRequestToken": None},
                         "BatchWriteItem": {"RequestItems": {"players": [{"PutRequest": {"Item": put["Item"]}}]}}}.items():
            for headers, status in (({}, 400), ({"amz-sdk-invocation-id": ""}, 400), (own_id(), 200)):
                if (a := c.call(op, body, headers=headers)).status != status:
                    wrong.append((op, headers, str(a)))
        wrong += logged(c, "panic")
        print(len(wrong), "wrong", *wrong[:3], *wrong[3:][-3:], sep="\n")
        return bool(wrong)


main(case)
