"""ramps_refuse_bystanders.py SHAPE [--control]: plays one shape at a new cluster of $HEATSINK. --control leaves out the hot keys and the faults.

Exits 1 if a bystander is refused or waits half a second, or the table passes 110% of its budget; 0 if not; 2 if the rig failed."""
import os, pathlib, signal, sys, time

import rig.streams as rig
from rig.ramps import SHAPES, T

SLOW, WARM_UP = 0.5, 6


def judge(shape, rows, bounds):
    """Prints what happened, and returns the checks that failed. bounds are pairs of a time and the budget from then on."""
    failed = set()
    for name, some in sorted(rows.items()):
        some = [r for r in some if r["sent"] > WARM_UP]
        bystander = name.startswith(("player", "steady"))
        rig.show({name: some}, seconds=[name] * (bystander and bool(rig.refused(some))))
        if bystander and rig.refused(some):
            failed.add("refused")
        if bystander and (slow := sum(r["done"] - r["sent"] >= SLOW for r in some)):
            print(f"   {slow} waited {SLOW} s")
            failed.add("slow")
    for op in ("PutItem", "GetItem"):
        price = {s["Name"]: s["units"] for s in shape.streams if s["Op"] == op}
        for since, budget in bounds:
            served = [r for name in price for r in rows.get(name, []) if r["status"] == 200 and r["sent"] >= since]
            if served:
                used = rig.peak(served, cost=lambda r: price[r["name"]]) / (10 * budget)
                print(f"{op}: at most {used:.1%} of {budget} in 10 s")
                if used > 1.1:
                    failed.add("over-admitted")
    return failed


def test(cluster):
    shape = SHAPES[sys.argv[1]]
    cluster.table(T, shape.budget, shape.budget, shape.tags)
    cluster.table("witness", 100, 100)  # idle, so it is slow only if the machine is
    bounds = [(0, shape.budget)]

    def cut(budget):
        cluster.call("UpdateTable", TableName=T, ProvisionedThroughput=rig.units(budget, budget))
        cluster.active(T)
        bounds.append((time.time() - began, budget))

    def fault(pause):
        pid = cluster.nodes[cluster.partitions(T)[0]["Leader"]]["pid"]
        os.kill(pid, signal.SIGSTOP if pause else signal.SIGKILL)
        if pause:
            time.sleep(pause)
            os.kill(pid, signal.SIGCONT)

    events = [(at, lambda b=b: cut(b)) for at, b in shape.cuts]
    events += [(at, lambda p=p: fault(p)) for at, p in shape.faults if not rig.CONTROL]
    streams = [s for s in shape.streams if not (rig.CONTROL and s["Name"] == "hot")]
    time.sleep(1)
    began = time.time()
    rows = cluster.play(shape.seconds, streams + [rig.put("witness", "witness", "w<u>", 10)], events)
    failed = judge(shape, rows, bounds)
    if not shape.faults and max(r["done"] - r["sent"] for r in rows["witness"] if r["sent"] > WARM_UP) > SLOW / 2:
        raise RuntimeError("the machine stalled")
    print("failed:", sorted(failed))
    return failed


if __name__ == "__main__":
    rig.main(test)
