"""jobs_under_way.py HOW: $HEATSINK_OLD is upgraded in the midst of backups, restores, splits and a deletion. HOW is stop, kill or reboot.
All that it held must be whole, each job must end by itself, and a set of the result must restore into a new cluster.
With "back", the restored tables are changed, and control's folders are then put back as they were at the upgrade."""
from estate import *
def run():
    how = sys.argv[1]; c = Site(3, 3, 1, bin=OLD, cflags=["--ceiling", "4000"], nflags=["--backup-rate", "1"], rflags=flags(OLD)); e = Estate(c)
    for t in ("big", "own"): c.create(t, True, 4000, tags={"heatsink:partitions": "9"}); c.fill(t, bulk(3000 if t == "big" else 1200))
    want = {t: c.scan(t) for t in ("big", "own")}; first, own = pmap(c.backup, ("big", "own")); c.drop("own"); log("built")
    for arn, t in ((first, "copy"), (own, "own"), (first, "given-up")): c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName=t)
    second, doomed = c.backup("big", False), c.backup("big", False); time.sleep(3 + random.random() * 6)
    for t in ("big", "copy"): log(outcome(c, "Heatsink.SplitPartition", _t=0, TableName=t, AtHash="%016x" % random.getrandbits(64))[:80])
    log("under way:", [c.desc(t)["TableStatus"] for t in ("copy", "own")], c.bstate(second)["BackupStatus"]); c.call("DeleteTable", TableName="given-up"); c.call("DeleteBackup", BackupArn=doomed)
    pmap(c.stop if how == "stop" else c.kill, list(c.argv)); c.bin = BIN; c.argv["r0"] += [f for f in flags(BIN) if f not in c.argv["r0"]]
    for n in c.named("c"): shutil.copytree(f"{c.dir}/{n}", f"{c.dir}/{n}.old")
    for n in random.sample(list(c.argv), len(c.argv)):
        if n[0] == "n": c.argv[n][c.argv[n].index("--backup-rate") + 1] = "8"
        (c.reboot if how == "reboot" else c.start)(n, BIN)
    try: c.check(); c.insist("upgrade", "--finish"); pmap(c.active, ("copy", "own")); until(lambda: c.bstate(second)["BackupStatus"] == "AVAILABLE", 60, "the backup")
    except TimeoutError as err: log(err, c.cli("status")[1], dead(c)); return True
    log("jobs ended"); c.call("RestoreTableFromBackup", BackupArn=second, TargetTableName="copy2"); add_index(c, "copy", "byg"); c.active("copy2"); c.active("copy")
    want |= dict(copy=want["big"], copy2=want["big"]); tables = lambda c: [b for t in want for b in differs(c, t, want[t], "byg" * (t == "copy"))]
    if "back" in sys.argv:
        for t in ("big", "copy"): pmap(lambda x: c.call("DeleteItem", TableName=t, Key=dict(pk=x["pk"], sk=x["sk"])), want[t][::7]); want[t] = [x for i, x in enumerate(want[t]) if i % 7]
        c.call("DeleteBackup", BackupArn=own); pmap(c.kill, c.named("c"))
        for n in c.named("c"): c.wipe(n); os.rename(f"{c.dir}/{n}.old", f"{c.dir}/{n}"); c.reboot(n)
        try: c.check(60); pmap(c.active, want)
        except TimeoutError as err: log(err, c.cli("status")[1], dead(c)); return True
        c.call("RestoreTableFromBackup", BackupArn=second, TargetTableName="copy3"); c.active("copy3"); want["copy3"] = want["copy2"]
    bad = e.check() + tables(c) + [("count", t, c.desc(t)["ItemCount"]) for t in want if c.desc(t)["ItemCount"] != len(want[t])]
    if "BackupNotFound" not in outcome(c, "DescribeBackup", BackupArn=doomed) or "given-up" in c.call("ListTables")["TableNames"]: bad.append("something deleted is back")
    log(bad)
    c.must("backup-all"); id = c.sets()[-1]["SetId"]; pmap(c.kill, list(c.argv)); d = Site(backups=c.backups, cflags=["--ceiling", "4000"]); d.must("restore-all", id)
    bad += e.check_tables(d) + tables(d); log(bad); return bad
main(run)
