"""full_disks.py WHAT [old] [foreign]: the nodes' disks are filled by WHAT (writes, restore or index), and the runbook for a full disk is followed.
With "old" they fill under $HEATSINK_OLD, which is then upgraded. With "foreign" another program takes the last byte before a restart."""
from estate import *
def run():
    what, bin = sys.argv[1], OLD if "old" in sys.argv else BIN; bad = []
    c = Small(3, 1, 1, bin=bin, cflags=["--ceiling", "50000"], nflags=["--reserve", "96", "--cache", "32"], rflags=flags(bin))
    free = lambda: [shutil.disk_usage(f"{c.dir}/{n}").free >> 20 for n in c.named("n")]
    def supervise():
        while True:
            time.sleep(1)
            for n, p in list(c.p.items()):
                if n in c.argv and p.poll() in (1, 2): log(n, "exited:", c.logs(n)[-300:]); c.start(n)
    threading.Thread(target=supervise, daemon=True).start()
    c.create("kept", True, 40000); c.fill("kept", bulk(300)); want = c.scan("kept"); c.create("big", True, 40000, tags={"heatsink:partitions": "3"}); victim = "big"
    def write(most):
        for i in range(most):
            if not outcome(c, "PutItem", _t=6, TableName="big", Item=dict(pk=S(i), sk=S(0), g=S(i), v=B(os.urandom(100000)))).startswith("200"): return i
    log("items:", write(dict(writes=9999, restore=600, index=1200)[what]), free())
    if what == "restore":
        arn = c.backup("big"); victim = "copy"
        for t in ("copy", "copy2"): c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName=t)
    if what == "index":
        c.call("UpdateTable", TableName="big", AttributeDefinitions=[dict(AttributeName="g", AttributeType="S")], GlobalSecondaryIndexUpdates=[dict(Create=gsi("byg", "g", budget=40000))])
    if what != "writes": time.sleep(20); log(free(), c.cli("status")[1][:900])
    if "foreign" in sys.argv: c.take_the_last_byte()
    c.bin = BIN; c.argv["r0"] += [f for f in flags(BIN) if f not in c.argv["r0"]]; pmap(c.kill, list(c.argv))
    for n in c.argv: c.start(n, BIN)
    def must(name, f):
        try: bad.extend(f() or []); log(name, free())
        except (Err, TimeoutError) as err: bad.append((name, str(err))); log(bad[-1], free(), c.cli("status")[1], c.logs("n0")[-700:])
    must("reads", lambda: differs(c, "kept", want)); c.insist("upgrade", "--finish")
    if "foreign" not in sys.argv:
        must("backup", lambda: until(lambda a=c.backup("kept", False): c.bstate(a)["BackupStatus"] == "AVAILABLE", 25, "backup") and [])
    must("deletion", lambda: [c.drop(t) for t in {victim, "big"} | ({"copy2"} if what == "restore" else set())] and [])
    must("writes", lambda: c.call("PutItem", _t=60, TableName="kept", Item=want[0]) and []); must("reads", lambda: differs(c, "kept", want))
    return bad
main(run)
