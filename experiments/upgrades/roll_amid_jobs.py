"""roll_amid_jobs.py SECONDS [kill]: under load, zones go to and fro between 0.3 and this release, and the upgrade is then finished.
All the while tables are backed up, restored, split and indexed, slowly enough for each job to span restarts. Each result is compared with its source."""
from estate import *
def run():
    secs, kills = int(sys.argv[1]), "kill" in sys.argv
    c = Site(4, 3, 2, bin=OLD, zones=3, cflags=["--ceiling", "4000", "--merge-after", "5s"], nflags=["--backup-rate", "1", "--cache", "16"]); e = Estate(c)
    c.create("big", True, 4000, tags={"heatsink:partitions": "3"}); c.fill("big", bulk(1500)); want = c.scan("big"); m = Model(c, 3, .04); c.bin = BIN
    def reshape(t):
        outcome(c, "Heatsink.SplitPartition", _t=0, TableName=t, AtHash="%016x" % random.getrandbits(64))
    def jobs(name):
        source = "big"
        try:
            while not m.stop:
                arn = c.backup(source); t = name + uuid.uuid4().hex[:6]; c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName=t); time.sleep(1); reshape(t); c.active(t, 120)
                if source != "big": c.drop(source); m.bad += differs(c, t, want, "byg"); c.call("UpdateTable", TableName=t, GlobalSecondaryIndexUpdates=[dict(Delete=dict(IndexName="byg"))]); c.active(t)
                add_index(c, t, "byg"); reshape(t); c.call("DeleteBackup", BackupArn=arn); c.active(t, 120); m.bad += differs(c, t, want, "byg"); source = t; m.counts["restored"] += 1
        except Exception as err: m.bad.append((m.step, repr(err), traceback.format_exc()[-600:], c.cli("status")[1])); log(m.bad[-1])
    for name in ("one", "two"): m.threads.append(t := threading.Thread(target=jobs, args=(name,), daemon=True)); t.start()
    def restart(z, bin):
        m.step = f"{z} {'old' if bin == OLD else 'new'}"; zone = [n for n in c.argv if int(n[1]) % 3 == z]
        pmap(lambda n: ((c.kill if kills else c.stop)(n), c.start(n, bin)), zone); c.check(); time.sleep(random.random() * 3)
    end = time.time() + secs
    while time.time() < end and not m.bad: restart(random.randrange(3), random.choice([OLD, BIN])); m.counts["restarts"] += 1
    for z in range(3): restart(z, BIN)
    m.step = "finish"; c.insist("upgrade", "--finish"); time.sleep(8); bad = m.finish() + e.check() + dead(c)
    for k, n in sorted(m.refusals.items()): kills or log("not served:", n, k)
    bad += [("set aside", n, f) for n in c.named("nc") for f in os.listdir(f"{c.dir}/{n}") if f.startswith("damaged")]
    log(bad[:5]); return bad
main(run)
