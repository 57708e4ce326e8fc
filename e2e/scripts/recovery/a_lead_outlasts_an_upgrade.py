"""Release 0.5 (HEATSINK_OLD) has refused some seconds, and its timestamps still lead the clocks, when the cluster is rolled to this release under load.

Then the clocks jump again, before the upgrade is finished. What was restorable must stay so, what was refused too, no restore may be wrong,
and no stream's sequence numbers or dates may fall. The processes are rolled in the order of their roles' first letters, such as "cnr"."""
import rig.pasts
from rig.pasts import *


def run():
    c = Site(nodes=4, bin=OLD, cflags=QUICK); past, recovery, tables = Past(c), Recovery(c), ["gold", "pool"]
    stream = Stream.create(c, "gold", tags={"heatsink:partitions": "2"}); c.create("pool")
    for t in tables: recovery.turn(t)
    past.keep(lambda: past.mix("w", tables), .05)

    def jump(binary, seconds):
        rig.pasts.BIN = binary
        for ahead in seconds, 0:
            for n in c.named("n"): shift_clock(c.p[n], ahead)
            time.sleep(3)
        return int(time.time())

    time.sleep(3); good = [recovery.reach(*tables)]; time.sleep(6)
    refused = jump(OLD, 25); time.sleep(2); seconds = []
    for role in sys.argv[1]:
        for n in c.named(role): c.stop(n); c.start(n, BIN); c.ready(n); seconds.append(int(time.time()))
    good.append(recovery.reach(*tables)); time.sleep(3)
    good.append(jump(BIN, 12)); recovery.reach(*tables)
    c.insist("upgrade", "--finish"); good.append(recovery.reach(*tables)); past.stop()

    log({t: [(date(a), date(b)) for a, b in recovery.windows(t)] for t in tables})
    wrong = [f"{date(refused)} is no longer refused"] if restored(recovery, refused, tables) else []
    for second in good + seconds[1::2]:
        found = restored(recovery, second, tables); wrong += past.wrong_at(second, found)[:3]
        if second in good and len(found) < len(tables): wrong.append(f"{date(second)} is refused")
    for records in Consumer(stream).catch_up().by_shard.values():
        for field in "SequenceNumber", "ApproximateCreationDateTime":
            if (values := [int(r["dynamodb"][field]) for r in records]) != sorted(values): wrong.append(f"a {field} fell")
    for line in wrong: log("WRONG", line)
    return wrong


main(run)
