"""A client's access key is replaced between a call and its retry, under the same request ID. With --control the retries use the first key."""
from rig import *
def run():
    c = Site(); make = lambda: (lambda k: (k["AccessKeyId"], k["SecretAccessKey"]))(c.call("Heatsink.CreateAccessKey", Tables=["*"], Rights=["read", "write", "admin"])["AccessKey"])
    first = make(); second = first if CONTROL else make(); c.create("season"); c.create("scores"); time.sleep(1)
    for k in first, second: c.call("UpdateItem", _id="add-1", _key=k, TableName="scores", Key=dict(pk=S(0)), UpdateExpression="ADD n :o", ExpressionAttributeValues={":o": N(1)})
    arns = {c.call("CreateBackup", _id="backup-1", _key=k, TableName="scores", BackupName="one")["BackupDetails"]["BackupArn"] for k in (first, second)}
    log("the counter:", c.scan("scores"), "backups:", len(arns))
    c.call("DeleteTable", _id="delete-1", _key=first, TableName="season"); until(lambda: "season" not in c.call("ListTables")["TableNames"])
    c.create("season"); c.fill("season", [dict(pk=S("new"))])
    log("the retry:", outcome(c, "DeleteTable", _id="delete-1", _key=second, TableName="season")[:3]); time.sleep(3)
    log(got := outcome(c, "GetItem", TableName="season", Key=dict(pk=S("new")), ConsistentRead=True)); return len(arns) > 1 or "Item" not in got
main(run)
