"""cut_after_lost_catalog.py empty|old: control loses its catalog while partitions keep a set's cut. The schedule's next set must hold the writes since."""
from common import *
def run():
    c = Cluster(cflags=["--ceiling", "10000"], nflags=["--backup-rate", "1"]); c.create("shop", budget=4000); c.fill("shop", [dict(pk=S(f"b{i}"), v=S("x" * 50000)) for i in range(80)])
    c.stop("c0"); shutil.copytree(c.dir + "/c0", c.dir + "/old"); c.start("c0"); c.check()
    c.call("Heatsink.CreateBackupSet", BackupName="first"); c.backup("shop", False); time.sleep(2)
    c.call("TransactWriteItems", TransactItems=[dict(Put=dict(TableName="shop", Item=dict(pk=S("t"))))]); c.kill("c0"); c.fill("shop", [dict(pk=S(i)) for i in range(50)])
    shutil.rmtree(c.dir + "/c0"); "empty" in sys.argv or shutil.copytree(c.dir + "/old", c.dir + "/c0")
    c.argv["c0"] += ["--backup-every", "1h"]; c.start("c0"); arns = [until(lambda: c.backup("shop"))]
    made = until(lambda: [s for s in c.sets() if s["BackupName"] == "scheduled" and s["Status"] != "CREATING"], 90)[0]; log(made)
    if made["Done"] != 1: return True
    for i, arn in enumerate(arns + [c.call("Heatsink.DescribeBackupSet", SetId=made["SetId"])["Members"][0]["BackupArn"]]):
        c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName=f"copy{i}"); c.active(f"copy{i}"); log(n := len(c.scan(f"copy{i}")), "of 131 items")
        if n != 131: return True
main(run)
