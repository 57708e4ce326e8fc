"""The store answers one GetObject with an empty 200, as a backup is about to be published. The backup must not vanish. --control answers with a 500."""
from hs import *
from s3 import S3
def run():
    s3, hit = S3(22900), []; c = Cluster(backups=s3.url); c.create("players"); c.fill("players", [dict(pk=S(i)) for i in range(100)])
    def fault(method, key, is_list):
        if method == "GET" and "/deleted/" in key and len(s3.objects) > 1 and not hit: hit.append(key); return "500" if CONTROL else "empty"
    s3.fault = fault; arn = c.backup("players", wait=False); time.sleep(6)
    for _ in range(3): listed = [b["BackupStatus"] for b in c.call("ListBackups")["BackupSummaries"]]; time.sleep(1)
    assert hit; log("listed:", listed, "in the store:", list(s3.objects)); log([l for l in c.logs("c0").split("\n") if "backup" in l][-2:])
    return listed != ["AVAILABLE"]
main(run)
