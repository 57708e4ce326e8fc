"""One node dies, and a second reboots. It begins to listen 5 s after trust-disks is run. If the command succeeds, the table must serve.
--all reboots the third node too. With --control the second is listening before the command."""
from survivors import *


def run():
    c = Site(3, 1, 1)
    c.create("scores", tags=FIXED)
    c.fill("scores", items := [dict(pk=S(1))])
    c.check()
    pmap(c.kill, ["n1", "n2"] + ["n0"] * has("all"))
    has("all") and c.reboot("n0")
    time.sleep(6)
    c.reboot("n1")
    if not CONTROL:
        c.p["n1"].send_signal(signal.SIGSTOP)  # as slow to open as a large store
        threading.Timer(5, c.p["n1"].send_signal, [signal.SIGCONT]).start()
    time.sleep(2 if CONTROL else .2)
    log(said := c.cli("trust-disks", "--secrets", "secrets", "--yes", c.addr["n0"]))
    time.sleep(7)
    log(read := outcome(c, "GetItem", _t=10, TableName="scores", Key=items[0], ConsistentRead=True))
    return said[0] == 0 and '"Item"' not in read


main(run)
