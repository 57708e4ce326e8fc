"""The store lets no object be replaced or deleted, and loses the answer to each first write. With --control it only loses those."""
from rig.cluster import *
from rig.s3 import S3
def run():
    port, lock = claim_ports(); s = S3(port)
    s.fault = lambda method, key, _: "drop" if method == "PUT" and key not in s.objects else "403" if method in ("PUT", "DELETE") and key in s.objects and not CONTROL else None
    c = Cluster(backups=s.url); c.create("players"); c.fill("players", [dict(pk=S(i)) for i in range(50)])
    arns = [c.call("CreateBackup", TableName="players", BackupName="nightly")["BackupDetails"]["BackupArn"] for _ in range(2)]
    statuses = lambda: [c.call("DescribeBackup", BackupArn=arn)["BackupDescription"]["BackupDetails"]["BackupStatus"] for arn in arns]
    if not poll(lambda: statuses() == ["AVAILABLE"] * 2, 90): log("the backups are", statuses()); return True
    c.call("RestoreTableFromBackup", BackupArn=arns[1], TargetTableName="copy"); c.active("copy")
    return c.call("Scan", TableName="copy", Select="COUNT", ConsistentRead=True)["Count"] != 50
main(run)
