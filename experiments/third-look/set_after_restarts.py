"""The nodes are restarted during a slow set. From 90 s after that nothing may count as held up, and the set must be complete. --plant=down leaves two down."""
from look import *


def run():
    c, names = Cluster(cflags=["--ceiling", "100000"], nflags=["--backup-rate", "1", "--cache", "64"]), [f"table{i}" for i in range(36)]
    pmap(lambda t: c.create(t, budget=20000, tags={"heatsink:partitions": "1", "heatsink:reshape": "off"}), names)
    pmap(lambda i: c.call("PutItem", _t=90, TableName=names[i % 36], Item=dict(pk=S(i), v=S("x" * 390000))), range(36 * 25), 4)
    c.check()
    id = c.call("Heatsink.CreateBackupSet", BackupName="nightly")["SetId"]
    time.sleep(2)
    for n in ("n0", "n1", "n2"):
        roll(c, BIN, [n])
        until(lambda: c.get(n, "/replicatedz")[0] == 200)
    PLANT and pmap(c.kill, ["n0", "n1"])
    back, held = time.time(), 0
    while not (state := set_ended(c, id)) and time.time() < back + (110 if PLANT else 240):
        status, out = c.cli("status", "--check")
        held = time.time() - back if status else held
        log(status, [line for line in out.splitlines() if "Held up" in line][:2])
        time.sleep(10)
    log("the set is", state, "and something was held up until", round(held), "s after the restarts")
    return held > 90 or state != "AVAILABLE"


main(run)
