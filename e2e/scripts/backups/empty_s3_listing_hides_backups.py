import os, sys
from rig.cluster import *
from rig.s3 import S3
def run():
    port, lock = claim_ports(); s = S3(port); c = Cluster(backups=s.url); c.create("players"); c.fill("players", [dict(pk=S(i)) for i in range(50)]); arn = c.backup("players"); bad = []
    def spoil_one_listing():
        left = ["500" if CONTROL else "empty"]; s.fault = lambda method, key, listing: left.pop() if listing and left else None
    spoil_one_listing()
    try: c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName="copy"); c.active("copy")
    except Err as e: log("restore of a whole backup:", e); bad.append(e)
    spoil_one_listing(); c.call("DeleteBackup", BackupArn=arn); until(lambda: any("/deleted/" in k for k in list(s.objects))); time.sleep(3)
    left = [k for k in s.objects if "/data/" in k]; log("files left after DeleteBackup:", len(left), "listed:", c.call("ListBackups")["BackupSummaries"]); return bad or left
main(run)
