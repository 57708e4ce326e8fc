"""A set that was made under load at level 4, with a table that had itself been restored, is restored into a cluster whose upgrade isn't finished.
That cluster repeats the load's calls with each mix of releases, and then goes back to 0.3. No process may exit, and no answer may change."""
from estate import *
def run():
    a = Site(cflags=["--ceiling", "4000"]); a.create("first", True, 4000); a.fill("first", bulk(300)); want = a.scan("first")
    a.call("RestoreTableFromBackup", BackupArn=a.backup("first"), TargetTableName="second"); a.active("second")
    m = Model(a, 6, .005); time.sleep(8); began = time.monotonic(); a.must("backup-all"); ended = time.monotonic(); bad = m.finish(); id = a.sets()[-1]["SetId"]; pmap(a.kill, list(a.argv))
    c = Site(3, 1, 1, bin=OLD, backups=a.backups, cflags=["--ceiling", "4000"]); roll(c, BIN); c.bin = BIN; c.check(); c.must("restore-all", id)
    for bin, names in ((BIN, ["r0"]), (OLD, ["r0"]), (OLD, ["c0", *c.named("n")]), (BIN, ["r0"])):
        roll(c, bin, names); c.check(); bad += m.check(c, began, ended) + m.repeat_in(c, began) + differs(c, "second", want) + dead(c); log(names, len(bad), bad[-3:])
    return bad
main(run)
