"""The nodes' clocks leap 15 s ahead between two rounds, and writes go on. Then every process is killed, and starts 20 s later with a right clock.

So none sees the clocks put back. A restore to a second of the outage must hold all those writes, or be refused. --control leaves the clocks alone."""
from rig.pasts import *


def run():
    c = Site(cflags=["--ceiling", "5000", "--ship-every", "20s"]); recovery, keys = Recovery(c), set()
    c.create("gold"); recovery.turn("gold"); before = recovery.reach("gold"); time.sleep(2)
    for n in () if CONTROL else c.named("n"): shift_clock(c.p[n], 15)
    for i in range(30): keys.add(f"k{i}"); c.call("PutItem", TableName="gold", Item=dict(pk=S(f"k{i}"))); time.sleep(.1)
    everyone = c.named("c") + c.named("n")
    for name in everyone: c.kill(name)
    second = int(time.time()) + 5; time.sleep(20)
    for name in everyone: c.start(name)
    until(lambda: recovery.latest("gold") > second + 15, 120, "a later second"); log(before, second, recovery.windows("gold"))
    found = restored(recovery, second, ["gold"])
    if not restored(recovery, before, ["gold"]) or CONTROL and not found: return ["a second is refused, though the clocks were right"]
    return [f"a restore has {len(items)} of {len(keys)} items" for items in found.values() if {i["pk"]["S"] for i in items} != keys]


main(run)
