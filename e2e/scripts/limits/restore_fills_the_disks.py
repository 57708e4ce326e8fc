"""Three nodes' disks are about half full, and a backup is restored beside its live table. A small, unrelated table must go on taking writes.
With --indexes the table has three global indexes, and its items alone would fit.
--control gives the nodes disks about twice as large. The disks take 2 to 3 GB of memory."""
import base64
import sys
from rig.machines import *

INDEXES = "--indexes" in sys.argv
MIB = (900 if CONTROL else 500) if INDEXES else (1300 if CONTROL else 700)


class Small(Cluster):
    def define(s, n, role, *more):
        if role == "node":
            os.mkdir(f"{s.dir}/{n}")
            sh(f"mount -t tmpfs -o size={MIB}m none {s.dir}/{n}")
        super().define(n, role, *more)

    def disks(s): return [f"{s.dir}/n{i}" for i in range(3)]
    def used(s): return [round(100 * (u := shutil.disk_usage(disk)).used / u.total) for disk in s.disks()]

    def end(s):
        super().end()
        subprocess.call(["umount", "-l", *s.disks()])


def test():
    c = Small(nflags=["--reserve", "64"])
    indexes = dict(attrs=["g"], GlobalSecondaryIndexes=[gsi(name, "g", budget=0) for name in ("one", "two", "three")]) if INDEXES else {}
    c.create("matches", budget=0, tags={"heatsink:partitions": "8"}, **indexes)
    c.create("sessions", budget=0)

    def item(i): return dict(pk=S(i), b={"B": base64.b64encode(os.urandom(100000)).decode()}, **(dict(g=S(i)) if INDEXES else {}))

    pmap(lambda i: c.call("PutItem", TableName="matches", Item=item(i)), range(500 if INDEXES else 3500), 4)
    arn = c.backup("matches")
    time.sleep(5)

    def refused_for_room(seconds):
        fates, end = collections.Counter(), time.time() + seconds
        while time.time() < end:
            try: c.once("PutItem", dict(TableName="sessions", Item=dict(pk=S(random.randrange(100))))); fates["stored"] += 1
            except Err as e: fates[str(e)[:140]] += 1
            time.sleep(.1)
        log("disks at", c.used(), dict(fates))
        return any("are full" in fate for fate in fates)

    assert not refused_for_room(3), "the disks were full before the restore"
    c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName="matches-restored")
    return any([refused_for_room(12) for _ in range(4)])


main(test)
