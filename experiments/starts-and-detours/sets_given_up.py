"""sets_given_up.py SEED: control moves once or twice during a set of many tables, with its folder or without, and the set is deleted at some moment, perhaps before a move.
None of its backups may be left, and an earlier set and a single backup must stay. --plant deletes that backup."""
import borrow; borrow.rig_of("runbooks")
from rig import *
def run():
    dice = random.Random(sys.argv[1]); c = Site(nflags=["--backup-rate", "1"]); names = [f"table{i}" for i in range(90)]; pmap(lambda t: c.create(t, budget=2000), names)
    first = c.call("Heatsink.CreateBackupSet", BackupName="kept")["SetId"]; until(lambda: set_ended(c, first)); single = c.backup(names[0]); ports = iter(range(4, 20, 4))
    def listed():
        page = dict(LastEvaluatedBackupArn=None); found = []
        while "LastEvaluatedBackupArn" in page:
            page = c.call("ListBackups", **{"ExclusiveStartBackupArn": a for a in [page["LastEvaluatedBackupArn"]] if a}); found += [(b["BackupArn"], b["BackupStatus"]) for b in page["BackupSummaries"]]
        return set(found)
    before = listed(); pmap(lambda t: c.fill(t, [dict(pk=S(k), v=S(os.urandom(190000).hex())) for k in range(3)]), names[::2])
    def move():
        pmap(c.kill, list(c.argv)); old, c.addr["c0"] = c.addr["c0"], f"127.0.0.1:{c.base + next(ports)}"; dice.random() < .4 and c.wipe("c0")
        for n in c.argv: c.argv[n] = [c.addr["c0"] if a == old else a for a in c.argv[n]]; c.start(n)
        c.ready(); log("moved")
    if "--plant" in sys.argv: c.call("DeleteBackup", BackupArn=single)
    for _ in range(2):
        id = c.call("Heatsink.CreateBackupSet", BackupName="test")["SetId"]; time.sleep(dice.uniform(1, 3)); move(); time.sleep(dice.choice([0, 0, 1, 3]))
        log([s["Status"] for s in c.sets()], len(listed() - before), "backups"); c.call("Heatsink.DeleteBackupSet", SetId=id); dice.random() < .5 and move()
        until(lambda: len(c.sets()) == 1, 60, "deletion"); time.sleep(2); after = listed(); log("left:", len(after - before), "lost:", len(before - after))
        if after != before: return True
main(run)
