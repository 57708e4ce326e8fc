import os, sys
from rig.cluster import *
def run():
    c = Cluster(); c.create("players")
    add = lambda c, id, k: c.call("UpdateItem", _id=id, _t=3, TableName="players", Key=dict(pk=S(k)), UpdateExpression="ADD n :o", ExpressionAttributeValues={":o": N(1)}, ReturnValues="ALL_NEW")
    add(c, "match-1", "ada"); arn = c.backup("players")
    if CONTROL: c = Cluster(backups=c.backups)
    else: c.drop("players")
    c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName="players"); c.active("players"); end = time.time() + int(os.environ.get("WAIT", 30))
    while True:
        time.sleep(5); refused = 0
        for id, k in (("match-1", "ada"), ("match-1", "bob"), (uuid.uuid4().hex, "cy")):
            try: log(id, k, add(c, id, k))
            except Err as e: log(id, k, e); refused += 1
        if not refused or time.time() > end: return refused
main(run)
