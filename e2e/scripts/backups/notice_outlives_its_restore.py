"""Before the upgrade is finished, this release's control begins a restore, and a control process of 0.3 takes over and ends it. Control is then upgraded.
The backup must be deletable. --control has this release take over."""
from rig.machines import *
def run():
    c = Site(bin=OLD, nflags=["--backup-rate", "1"]); c.create("big", True, 4000); c.fill("big", bulk(3000)); arn = c.backup("big"); roll(c, BIN, ["c0"]); c.check()
    c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName="copy"); time.sleep(1); roll(c, BIN if CONTROL else OLD, ["c0"]); c.active("copy"); roll(c, BIN, ["c0"])
    log(answer := outcome(c, "DeleteBackup", BackupArn=arn)[:300]); return not answer.startswith("200")
main(run)
