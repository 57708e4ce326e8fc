"""A table is restored under a second name and back under its first. Control then loses its catalog.
A retry of a write to the first table must get its first result, and not apply again. With --control the catalog stays."""
from rig.machines import *
def run():
    c = Site(); c.create("blue")
    def add(id): return outcome(c, "UpdateItem", _id=id, _t=3, TableName="blue", Key=dict(pk=S(1)), UpdateExpression="ADD n :one", ExpressionAttributeValues={":one": {"N": "1"}})
    def move(old, new): arn = c.backup(old); c.drop(old); c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName=new); c.active(new)
    id = uuid.uuid4().hex; assert add(id).startswith("200")
    move("blue", "green"); move("green", "blue")
    c.kill("c0"); CONTROL or c.wipe("c0"); c.reboot("c0"); time.sleep(5); c.active("blue")
    c.stop("r0"); c.start("r0"); c.ready("r0"); log("the retry:", retried := add(id))
    n = c.call("GetItem", TableName="blue", Key=dict(pk=S(1)), ConsistentRead=True)["Item"]["n"]["N"]; log("it has applied", n, "times")
    return n != "1" or not retried.startswith("200")
main(run)
