"""Some 300 MB are written to one partition while the store is away, so that shipping takes several rounds, a fold takes several passes, and another base is made.

Restores to seconds before, amid and after that must be right, also if their partitions split and a node dies meanwhile."""
from rig.pasts import *


def run():
    c = Site(cflags=["--ceiling", "100000", "--ship-every", "500ms"]); past, recovery, store = Past(c), Recovery(c), c.dir + "/backups"
    c.create("gold", budget=20000, tags={"heatsink:partitions": "1", "heatsink:reshape": "off"}); past.open_accounts(["gold"]); recovery.turn("gold")
    began = recovery.reach("gold"); past.keep(past.pay, .02); past.keep(lambda: past.mix("w", ["gold"]), .02)
    os.rename(store, store + "-away")
    pmap(lambda i: past.put("gold", f"large{i % 1200}", 200_000), range(1200), 4); pmap(lambda i: past.put("gold", f"large{i}", 200_000), range(300), 4)
    filled = int(time.time()); os.rename(store + "-away", store)
    c.call("Heatsink.SplitPartition", TableName="gold", AtHash="9000000000000000"); recovery.reach("gold"); log("shipped")
    until(lambda: len(os.listdir(store + "/data")) > 1, 120, "another base"); time.sleep(20)
    ended = int(time.time()); past.stop(); recovery.reach("gold"); wrong = []
    for second in (began + 1, (began + filled) // 2, filled + 1, ended):
        recovery.begin("gold", second, "copy", ProvisionedThroughputOverride=units(20000)); time.sleep(1)
        log(second, outcome(c, "Heatsink.SplitPartition", _t=3, TableName="copy", AtHash="3000000000000000"))
        c.kill(n := random.choice(c.named("n"))); c.start(n); c.active("copy", 600)
        wrong += past.wrong_at(second, dict(gold=(items := c.scan("copy")))); log(len(items), "items"); c.drop("copy")
    assert not dead(c), dead(c)
    for line in wrong[:5]: log("WRONG", line)
    return wrong


main(run)
