"""An idle table with some items in it, and one call on it through boto3, repeated for as long as an application might."""
import time, uuid
from rig.sdk import N, S, attempt, await_active, index, make_table

SAVING = 12  # seconds, after which a table has saved all that it can
SCORE = {"UpdateExpression": "ADD score :one", "ExpressionAttributeValues": {":one": N(1)}}


def throughput(units): return {"ReadCapacityUnits": units, "WriteCapacityUnits": units}


def set_budget(db, table, units):
    db.update_table(TableName=table, ProvisionedThroughput=throughput(units))
    await_active(db, table)


def stocked(db, table, budget, keys, size, local=None):
    """Stores an item under each of these partition keys, and returns their whole keys."""
    indexed = {"LocalSecondaryIndexes": [index("by-score", "pk", "score", projection=local)]} if local else {}
    make_table(db, table, ("pk", "sk"), {"sk": "N", **({"score": "N"} if local else {})}, {"partitions": 1, "reshape": "off"},
               ProvisionedThroughput=throughput(budget + 400), **indexed)
    keys = [{"pk": S(key), "sk": N(i)} for i, key in enumerate(keys)]
    for key in keys:
        db.put_item(TableName=table, Item={**key, "score": N(1), "pad": S("x" * size)})
    set_budget(db, table, budget)
    return keys


def scoring(table, keys):
    return {"TransactItems": [{"Update": {"TableName": table, "Key": key, **SCORE}} for key in keys], "ClientRequestToken": str(uuid.uuid4())}


def is_served(label, call, request, gap=SAVING, tries=4):
    """Leaves the table idle before each try. The client must make no retries of its own."""
    answers = []
    time.sleep(max(0, SAVING - gap))
    while len(answers) < tries and "OK" not in answers:
        time.sleep(gap)
        kind, answer = attempt(call, **request)
        if "too large" in answer.get("Error", {}).get("Message", ""):
            raise RuntimeError(answer["Error"]["Message"])
        answers.append(answer["ResponseMetadata"]["HTTPHeaders"].get("x-heatsink-refusal", kind))
    print(label + ": " + " ".join(answers) + "\n", end="", flush=True)
    return answers[-1] == "OK"
