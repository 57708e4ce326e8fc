"""router_misses_the_finish.py old|new: a router of that release is cut off from control and removed, the upgrade is finished, and it stays in use.
No answer may be wrong, and backups must hold whole transactions. A router of this release must go on serving."""
from estate import *
def run():
    old = sys.argv[1] == "old"; c = Site(3, 1, 2, bin=OLD, cflags=["--ceiling", "4000"], nflags=["--backup-rate", "1"]); m = Model(c, 4); c.bin = BIN; roll(c, BIN, [n for n in c.argv if n != "r1" or not old]); c.check()
    time.sleep(3); c.cut("r1", "c0"); routers, c.routers = c.routers, ["r0"]; c.insist("remove", c.addr["r1"]); c.routers = routers; c.routers.reverse(); cli = lambda *a: c.insist(*a, "--endpoints", c.addr["r0"])
    m.step = "finished"; cli("upgrade", "--finish"); m.whole_since = time.monotonic() + 9999; time.sleep(3); sets = []
    for _ in range(3): began = time.monotonic(); cli("backup-all"); sets.append((began, time.monotonic())); time.sleep(2)
    add = lambda t, i: dict(Update=dict(TableName=t, Key=dict(pk=S(i), sk=S("probe")), UpdateExpression="ADD n :o", ExpressionAttributeValues={":o": N(1)})); bad = []
    for i in range(5):
        try: c.once("TransactWriteItems", dict(TransactItems=[add(t, i) for t in TABLES]), r="r1")
        except Err as err: log(err); bad += [str(err)] * (not old)
    log(dead(c), m.refusals); c.mend(); c.routers = ["r0"]; bad += m.finish(); ids = [s["SetId"] for s in c.sets()]; pmap(c.kill, list(c.argv))
    for id, span in zip(ids, sets): d = Site(backups=c.backups, cflags=["--ceiling", "4000"]); d.must("restore-all", id); bad += m.check(d, *span); d.close()
    log(bad[:5]); return bad
main(run)
