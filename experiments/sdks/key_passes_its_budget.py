"""S24: a key with --max-budget raises its budgets past that for good, with overlapping pairs of UpdateTable calls.

--control waits for the table to be ACTIVE between the two calls of a pair."""
from concurrent.futures import ThreadPoolExecutor
from balancers import *

LIMIT = 250


def case(control):
    with Cluster("--nodes", "3", "--routers", "1", "--controls", "1") as c:
        key = json.loads(c.command("keys", "create", "--tables", "guest.*", "--rights", "read,write,admin", "--max-budget", str(LIMIT), "--json").stdout)["AccessKey"]
        c.info.update(access_key=key["AccessKeyId"], secret_key=key["SecretAccessKey"])
        db, name = c.client(retries={"total_max_attempts": 1}), "guest.scores"
        budget = lambda writes: {"ProvisionedThroughput": {"ReadCapacityUnits": 1, "WriteCapacityUnits": writes}}
        make_table(db, name, types={"g": "S"}, GlobalSecondaryIndexes=[{**index("by-g", "g"), **budget(1)}], **budget(201))
        for turn in range(1, 6):
            move = ThreadPoolExecutor().submit(attempt, db.update_table, TableName=name, **budget(1),
                                               GlobalSecondaryIndexUpdates=[{"Update": {"IndexName": "by-g", **budget(1 + 200 * turn)}}])
            time.sleep(0.4)  # a table whose budget was lowered stays UPDATING for 0.8 s
            if control:
                move.result()
                await_active(db, name)
            undone, _ = attempt(db.update_table, TableName=name, **budget(201))
            moved, _ = move.result()
            table = await_active(db, name)
            total = sum(1 + t["ProvisionedThroughput"]["WriteCapacityUnits"] for t in [table, *table["GlobalSecondaryIndexes"]])
            print(f"moving 200 units to the index: {moved}; raising the table again: {undone}; all ACTIVE with {total} units, of a limit of {LIMIT}")
        return total > LIMIT


main(case)
