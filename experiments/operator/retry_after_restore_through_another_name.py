"""A table is restored under another name, and a backup of that takes the first one's place. Its last writes are then retried under their IDs,
and none may apply twice. The table has taken 34,000 other writes, too many for control to list at its deletion; --control makes 1,000.
--new-cluster needs no other writes, and does both restores in a second cluster."""
from hs import *
def run():
    new = "--new-cluster" in sys.argv; c = Cluster(cflags=["--ceiling", "20000"]); c.create("wallets", budget=20000)
    if not new: c.fill("wallets", [dict(pk=S(f"other{i}")) for i in range(1000 if CONTROL else 34000)])
    def add(i, secs=3):
        try: return c.call("UpdateItem", _id=f"id-{i}", _t=secs, TableName="wallets", Key=dict(pk=S(i)), UpdateExpression="ADD n :o", ExpressionAttributeValues={":o": N(1)}, ReturnValues="ALL_NEW")["Attributes"]["n"]["N"]
        except Err as e: return e.status
    def restore(arn, t): c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName=t); c.active(t)
    assert {add(i, 30) for i in range(10)} == {"1"}; arn = c.backup("wallets")
    if new: c = Cluster(backups=c.backups, cflags=["--ceiling", "20000"]); arn = c.call("ListBackups")["BackupSummaries"][0]["BackupArn"]
    else: c.drop("wallets")
    restore(arn, "other"); restore(c.backup("other"), "wallets"); time.sleep(3)
    answers = pmap(add, range(10)); log("the retries' answers:", answers); return "2" in answers
main(run)
