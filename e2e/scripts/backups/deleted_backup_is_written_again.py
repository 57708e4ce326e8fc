import os, sys
from rig.cluster import *
def run():
    c = Cluster(nflags=["--backup-rate", "1"], cflags=["--ceiling", "10000"]); c.create("players", budget=2400)
    c.fill("players", [dict(pk=S(i), v=S(os.urandom(5000).hex())) for i in range(600)])
    arn = c.backup("players", wait=False); data = f"{c.dir}/backups/data/{arn.split('/')[-1]}"
    done = lambda: until(lambda: c.bstate(arn)["BackupStatus"] == "AVAILABLE")
    listed = lambda: [b["BackupStatus"] for b in c.call("ListBackups")["BackupSummaries"]]
    size = lambda: sum(e.stat().st_size for e in os.scandir(data)) if os.path.isdir(data) else 0
    if CONTROL: done()  # the catalog is copied after the backup, and not during it
    c.stop("c0"); shutil.copytree(c.dir + "/c0", c.dir + "/copy"); c.start("c0"); done()
    c.call("DeleteBackup", BackupArn=arn); until(lambda: not os.path.exists(data)); time.sleep(1); log("deleted: listed", listed(), "bytes", size())
    c.stop("c0"); shutil.rmtree(c.dir + "/c0"); os.rename(c.dir + "/copy", c.dir + "/c0"); c.start("c0"); c.ready("c0")
    back = listed(); log("old catalog: listed", back); until(lambda: not listed()); time.sleep(10); log("later: listed", listed(), "bytes", size())
    try: c.call("DeleteBackup", BackupArn=arn)
    except Err as e: log("DeleteBackup:", e)
    time.sleep(2); log("bytes left:", size()); return back or size()
main(run)
