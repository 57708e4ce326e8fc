"""A control process is killed while its database is ahead of its log, and the leader dies for good. The process is started, killed and started again.

Control must serve, and the backup that was being made must end whole. --control leaves the writes to the log fast.
"""
import errno, glob
from rig.cluster import *
from rig.disks import PassingDisk
from rig.s3 import S3


def test():
    store = S3(23990)
    c = Cluster(controls=3, backups=store.url)
    c.create("players"); c.fill("players", items := [dict(pk=S(i)) for i in range(50)])
    def elected(): return next((n for n in ("c0", "c1", "c2") if "\nheatsink_control_elected 1" in c.get(n, "/metrics")[1]), None)
    follower = "c1" if elected() == "c0" else "c0"
    c.stop(follower); os.rename(folder := f"{c.dir}/{follower}", folder + ".was")
    disk = PassingDisk(c, folder); os.rename(folder + ".was", disk.real)
    atexit.register(lambda: (c.end(), disk.p.stdin.close(), disk.p.wait(10)))
    c.start(follower); c.ready()
    store.fault = lambda method, key, _: "500" if method == "PUT" and "data/" in key else None
    backup, arn = c.backup("players", wait=False), c.desc("players")["TableArn"]
    def tags(): return c.call("ListTagsOfResource", ResourceArn=arn)["Tags"]
    def members(): return set(glob.glob(c.dir + "/c?/etcd-*"))

    for _ in range(5):  # until a kill has come at such a moment
        while (leader := until(elected, 30, "an election")) == follower:
            c.stop(follower); c.start(follower); c.ready()
        # One slow write lets committed entries pile up. The next, which has those, is still under way at the kill, and never lands.
        if not CONTROL: disk.rule("write", r"\.wal$", delay=1000, count=1); disk.rule("write", r"\.wal$", delay=5000, errno=errno.EIO, skip=1)
        end = time.time() + 2.5
        while time.time() < end:
            c.call("TagResource", ResourceArn=arn, Tags=(last := [dict(Key="at", Value=new_id())])); time.sleep(.05)
        c.p[follower].kill(); c.kill(leader); c.p[follower].wait(); disk.clear()
        before = members()
        c.start(follower)
        poll(lambda: members() != before or elected(), 10, .01)
        c.kill(follower); c.start(follower)
        if not poll(elected, 30):
            log("two of three are up, and none is elected:", c.get(follower, "/readyz")[1]); return True
        if tags() != last:
            log("a change was lost:", tags()); return True
        if CONTROL or "its database ends at entry" in c.logs(follower): break
        c.start(leader); c.ready()
    else:
        raise RuntimeError("the database was never ahead")

    store.fault = lambda *_: None
    status = until(lambda: (s := c.bstate(backup)["BackupStatus"]) != "CREATING" and s, 60, "the backup's end")
    log("the backup is", status)
    if status != "AVAILABLE": return True
    c.call("RestoreTableFromBackup", BackupArn=backup, TargetTableName="restored"); c.active("restored")
    return canon(c.scan("restored")) != canon(items)


main(test)
