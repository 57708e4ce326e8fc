"""A table is restored from another's backup, and then from its own. Control then loses its catalog. The table must take writes, and its successor must open.
With --control the catalog stays."""
from rig import *
def run():
    c = Site(); put = lambda: outcome(c, "PutItem", _t=3, TableName="live", Item=dict(pk=S(1)))
    def restore(arn): c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName="live"); c.active("live"); assert put() == "200 {}"
    c.create("other"); restore(c.backup("other")); arn = c.backup("live"); c.drop("live"); restore(arn)
    c.kill("c0"); CONTROL or c.wipe("c0"); c.reboot("c0"); time.sleep(5); c.active("live"); time.sleep(2); log("a write:", put())
    c.stop("r0"); c.start("r0"); c.ready("r0"); log("through a restarted router:", wrote := put())
    c.drop("live"); c.create("live", wait=False)
    try: c.active("live", 30)
    except TimeoutError: log("after 30 s its successor is", c.desc("live")["TableStatus"], put()); return True
    return not wrote.startswith("200")
main(run)
