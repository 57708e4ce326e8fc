"""Transactions add 1 to an item in each of two tables. One table is then restored from a backup that was made before them, and they
are retried under their tokens. None may add twice in the table that was left alone. --control makes the backup after them.
--plant=id retries under new tokens."""
from hs import *
def run():
    c = Cluster(); tables, count = ("wallets", "ledger"), 24
    for t in tables: c.create(t, budget=400)
    def send(i, secs, salt=""):
        adds = [dict(Update=dict(TableName=t, Key=dict(pk=S(i)), UpdateExpression="ADD n :one", ExpressionAttributeValues={":one": N(1)})) for t in tables[::1 if i % 2 else -1]]
        try: c.call("TransactWriteItems", _id=f"id-{i}", _t=secs, TransactItems=adds, **({} if "--no-token" in sys.argv else dict(ClientRequestToken=f"token-{i}{salt}"))); return "200"
        except Err as e: return str(e)[:90]
    counts = lambda t: [int(c.call("GetItem", TableName=t, Key=dict(pk=S(i)), ConsistentRead=True).get("Item", dict(n=N(0)))["n"]["N"]) for i in range(count)]
    arn = c.backup("wallets"); assert {send(i, 20) for i in range(count)} == {"200"}; time.sleep(3)
    if CONTROL: arn = c.backup("wallets")
    c.drop("wallets"); c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName="wallets"); c.active("wallets"); time.sleep(3)
    answers = pmap(lambda i: send(i, 4, PLANT), range(count), count); log("retries:", {a: answers.count(a) for a in answers})
    for t in tables: log(t, counts(t))
    return max(counts("ledger") + counts("wallets")) > 1
main(run)
