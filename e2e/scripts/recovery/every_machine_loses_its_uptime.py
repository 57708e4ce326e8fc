"""Every machine of six reboots, with a new uptime in a time namespace: first with right clocks, and then with clocks that are ten minutes fast.

The first must cost no second. After the second the clocks are put right, status must say so, and trust-clocks must end that at once. No restore
may be wrong, no stream's sequence numbers or dates may fall, and a new table's must show the true date. --control has right clocks both times."""
from rig.pasts import *


class Rebooting(Site):
    boots = 0

    def launch(s, name, argv, **how):
        """Each boot has another uptime, of a few seconds."""
        return super().launch(name, ["unshare", "--time", f"--monotonic={s.boots + 5 - int(time.monotonic())}"] * (s.boots > 0) + argv, **how)

    def power_cut(s, ahead=0):
        for n in s.argv: s.kill(n)
        time.sleep(3); s.boots += 1
        for n in s.named("n"):
            s.reboot(n); until(lambda: os.readlink(f"/proc/{s.p[n].pid}/exe") == BIN)
            if ahead: shift_clock(s.p[n], ahead)
        for n in s.named("cr"): s.reboot(n)
        s.ready()


def run():
    c = Rebooting(nodes=6, cflags=QUICK); past, recovery, wrong, tables = Past(c), Recovery(c), [], ["gold", "pool"]
    stream = Stream.create(c, "gold", tags={"heatsink:partitions": "2"}); c.create("pool")
    for t in tables: recovery.turn(t)

    def write():
        """Returns a second in the middle of some writes, once that can be restored."""
        recovery.reach(*tables); second = int(time.time()) + 2
        while time.time() < second + 1: past.mix("w", tables)
        recovery.reach(*tables); return second

    good = [write()]
    c.power_cut(); good += [int(time.time()) - 2, write()]
    wrong += [f"after a reboot with right clocks, {t} has {w}" for t in tables if len(w := recovery.windows(t)) != 1]

    time.sleep(6); c.power_cut(0 if CONTROL else 600); until(lambda: recovery.latest("gold") > time.time() - 1, 120, "a round")
    for _ in range(20): past.mix("w", tables)
    for n in () if CONTROL else c.named("n"): shift_clock(c.p[n], 0)
    doubtful = int(time.time()) + 2
    if not CONTROL:
        until(lambda: "Clock:" in c.cli("status")[1], 60, "status tells of the clock")
        try: c.once("RestoreTableToPointInTime", dict(SourceTableName="gold", TargetTableName="doubtful", RestoreDateTime=doubtful)); wrong.append("an ambiguous time was restored")
        except Err as e: assert "trust-clocks" in str(e), e
        log(c.insist("trust-clocks", "--yes")); c.check()
    good.append(write()); past.stop()
    later = Stream.create(c, "later"); marked = int(time.time()); c.call("PutItem", TableName="later", Item=dict(pk=S("k")))

    log({t: [(date(a), date(b)) for a, b in recovery.windows(t)] for t in tables})
    for second in good + [doubtful]:
        found = restored(recovery, second, tables); wrong += past.wrong_at(second, found)[:3]
        if second in good and len(found) < len(tables): wrong.append(f"{date(second)} is refused, though its writes were timed")
    for records in Consumer(stream).catch_up().by_shard.values():
        for field in "SequenceNumber", "ApproximateCreationDateTime":
            if (values := [int(r["dynamodb"][field]) for r in records]) != sorted(values): wrong.append(f"a {field} fell")
    pages = [ask(c, "GetRecords", ShardIterator=later.seek(shard["ShardId"], "AT_TIMESTAMP", Timestamp=marked)) for shard in later.shards()]
    dated = [r["dynamodb"]["ApproximateCreationDateTime"] - marked for page in pages for r in page["Records"]]
    if len(dated) != 1 or not 0 <= dated[0] <= 60: wrong.append(f"a new table's record is off by {dated}")
    for line in wrong: log("WRONG", line)
    return wrong


main(run)
