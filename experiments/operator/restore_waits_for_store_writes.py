"""A store serves reads, and leaves writes unanswered. A restore only needs reads, so it must end. --control fails the writes at once."""
from hs import *
from s3 import S3
def run():
    s3 = S3(22900); c = Cluster(backups=s3.url); c.create("players"); c.fill("players", [dict(pk=S(i)) for i in range(100)]); arn = c.backup("players"); time.sleep(1)
    s3.fault = lambda method, *_: method in ("PUT", "DELETE") and ("500" if CONTROL else time.sleep(3600))
    c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName="restored"); log("asked")
    try: c.active("restored", int(os.environ.get("WAIT", 90))); log("active"); return False
    except TimeoutError: log(c.desc("restored")["TableStatus"], c.cli("backups", "restored"), [l for l in c.cli("status")[1].split("\n") if l.startswith(("Health", "Waiting", "Backup", "Held"))]); return True
main(run)
