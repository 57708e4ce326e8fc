"""Control restores a table back to its first name while the routers still run the previous release (HEATSINK_OLD), and then goes back to that release itself.
With every mix, a retry must not apply again, and the refusal must say until when."""
from rig.machines import *
def run():
    c = Site(bin=OLD); c.create("blue"); id = uuid.uuid4().hex; bad = []
    def add(): return outcome(c, "UpdateItem", _id=id, _t=2, TableName="blue", Key=dict(pk=S(1)), UpdateExpression="ADD n :one", ExpressionAttributeValues={":one": {"N": "1"}})
    def move(old, new): arn = c.backup(old); c.drop(old); c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName=new); c.active(new)
    assert add().startswith("200"); roll(c, BIN, ["c0"]); move("blue", "green"); move("green", "red"); move("red", "blue")
    for control, router in ((BIN, OLD), (OLD, OLD), (OLD, BIN), (BIN, BIN)):
        roll(c, control, ["c0"]); c.active("blue"); roll(c, router, ["r0"]); answer = add()
        n = c.call("GetItem", TableName="blue", Key=dict(pk=S(1)), ConsistentRead=True)["Item"]["n"]["N"]; log(n, answer)
        if n != "1" or not answer.startswith("503") or "ntil 20" not in answer: bad.append((control, router))
    return bad
main(run)
