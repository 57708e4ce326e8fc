import os, sys
from rig.sdk import *


from concurrent.futures import ThreadPoolExecutor


def case(control):
    """One caller, idle tables. The control puts the same items whole, at the same price, or reads them in a batch."""
    with Cluster() as cluster:
        db, once = cluster.client(), cluster.client(retries={"total_max_attempts": 1})

        def run(name, units, count, kib, reads=False, pause=1):
            make_table(db, name, **({"ProvisionedThroughput": {"ReadCapacityUnits": units, "WriteCapacityUnits": 100}} if units else {}))
            keys = [{"pk": S("player%d" % i)} for i in range(count)]
            items = [dict(key, save=S("x" * (kib * 1024 - 100))) for key in keys]
            for item in items:
                db.put_item(TableName=name, Item=item)
            time.sleep(15)
            if reads and control:
                call = lambda: attempt(once.batch_get_item, RequestItems={name: {"Keys": keys, "ConsistentRead": True}})
            elif reads:
                call = lambda: attempt(once.transact_get_items, TransactItems=[{"Get": {"TableName": name, "Key": key}} for key in keys])
            elif control:
                call = lambda: attempt(once.transact_write_items, TransactItems=[{"Put": {"TableName": name, "Item": item}} for item in items])
            else:
                call = lambda: attempt(once.transact_write_items, TransactItems=[{"Update": {
                    "TableName": name, "Key": key, "UpdateExpression": "ADD gold :n", "ExpressionAttributeValues": {":n": N(1)}}} for key in keys])
            answers, began = [], time.time()
            while time.time() - began < 45 and "OK" not in answers:
                time.sleep(pause if answers else 0)
                kind, answer = call()
                answers.append(answer["ResponseMetadata"]["HTTPHeaders"].get("x-heatsink-refusal", kind))
            print("%s, %d items of %d KiB:" % (name, count, kib), *answers)
            return "OK" not in answers

        jobs = [("on-demand", 0, 100, 20), ("budget-100", 100, 100, 2), ("budget-100-long-pauses", 100, 100, 2, False, 15), ("reads-budget-25", 25, 40, 8, True)]
        with ThreadPoolExecutor(len(jobs)) as pool:
            return any(list(pool.map(lambda job: run(*job), jobs)))


main(case)
