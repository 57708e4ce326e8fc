"""Control moves to another machine during a set, and the store isn't mounted there yet. The operator deletes the set, and again if that was refused, once the store is mounted.
Control may be a copy, so it must leave the finished backups whole, for the operator to delete one by one. None may be left after that.
--control keeps the address, and then deleting the set must delete them all."""
from rig.machines import *
def run():
    c = Site(nflags=["--backup-rate", "1"]); c.create("big", True, 4000); c.fill("big", bulk(9000)); pmap(c.create, ["one", "two", "three"]); listed = lambda: [(b["TableName"], b["BackupStatus"]) for b in c.call("ListBackups")["BackupSummaries"]]
    id = c.call("Heatsink.CreateBackupSet", BackupName="test")["SetId"]; until(lambda: [s for _, s in listed()].count("AVAILABLE") == 3); time.sleep(.5); pmap(c.stop, list(c.argv))
    os.rename(store := c.dir + "/backups", store + ".away"); os.mkdir(store); old = c.addr["c0"]
    if not CONTROL: c.addr["c0"] = f"127.0.0.1:{c.base + 8}"
    for n in c.argv: c.argv[n] = [c.addr["c0"] if a == old else a for a in c.argv[n]]; c.start(n)
    c.ready(); time.sleep(2); log(answer := outcome(c, "Heatsink.DeleteBackupSet", SetId=id)[:200]); shutil.rmtree(store); os.rename(store + ".away", store)
    if not answer.startswith("200"): c.call("Heatsink.DeleteBackupSet", SetId=id)
    until(lambda: not c.sets()); time.sleep(3)
    if not CONTROL:
        if sorted(listed()) != [(name, "AVAILABLE") for name in ("one", "three", "two")]: log("the finished backups are now", listed()); return True
        for b in c.call("ListBackups")["BackupSummaries"]: c.call("DeleteBackup", BackupArn=b["BackupArn"])
        time.sleep(3)
    log("sets:", c.sets(), "backups:", listed()); return listed()
main(run)
