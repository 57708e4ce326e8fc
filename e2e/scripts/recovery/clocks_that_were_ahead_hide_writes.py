"""Every node's clock is ahead for a moment, and is then put right: first by 12 s, and then by a day. Writes go on.

One table's recovery is turned off while they are a day ahead. A restore to a later second must hold the writes that were answered before it,
or else be refused. --control leaves the clocks alone."""
from rig.pasts import *


def run():
    c = Site(cflags=QUICK); past, recovery, tables = Past(c), Recovery(c), ["gold", "ended"]
    for t in tables: c.create(t, tags={"heatsink:partitions": "2"}); recovery.turn(t)
    for i in range(2): past.keep(lambda i=i: past.mix(f"w{i}", tables), .05)

    def shift(seconds):
        for n in () if CONTROL else c.named("n"): shift_clock(c.p[n], seconds)
        time.sleep(4); return int(time.time())

    def restore(second):
        """As rig.pasts.restored, but the source's cluster is named, so that a table whose recovery is off can be restored."""
        found = {}
        for t in tables:
            if any(first <= second <= last for first, last in recovery.windows(t)):
                c.call("RestoreTableToPointInTime", _t=120, SourceTableName=t, TargetTableName=(name := f"{t}-{second}"), RestoreDateTime=second, SourceCluster=recovery.timelines(t)[0]["Cluster"])
                c.active(name, 300); found[t] = until(lambda: [c.scan(name)], 120)[0]
        return found

    good = [recovery.reach(*tables)]; time.sleep(3)
    shift(12); doubtful = [shift(0)]; time.sleep(14)
    good.append(recovery.reach(*tables)); time.sleep(3)
    shift(86400); recovery.turn("ended", False); time.sleep(2)
    shift(0); time.sleep(4); doubtful.append(int(time.time())); time.sleep(5); past.stop()
    log({t: [(date(a), date(b)) for a, b in recovery.windows(t)] for t in tables}, c.cli("status")[1])
    wrong = []
    for second in good + doubtful:
        found = restore(second); wrong += past.wrong_at(second, found)[:3]
        if second in good and len(found) < len(tables): wrong.append(f"{second} is refused, though the clocks were right")
    for line in wrong: log("WRONG", line)
    return wrong


main(run)
