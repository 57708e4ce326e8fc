"""A cluster of 0.3 is upgraded. Its certificates are then rotated from an operator's machine that still has 0.3's command, and later control's machines reboot.
The cluster must resume by itself. --control rotates with this release's command."""
from estate import *
def run():
    c = Site(3, 3, 1, bin=OLD); c.create("kept"); c.fill("kept", items := [dict(pk=S(i)) for i in range(50)])
    roll(c, BIN); c.check(); log(c.insist("upgrade", "--finish").splitlines()[-1]); c.create("later")
    if CONTROL: c.bin = BIN
    for step in ("begin", "switch", "finish"):
        revision = c.must("secrets", "rotate", "--secrets", "secrets", step).split()[-1][:-1]
        for n in c.argv: c.export(n)
        for n in c.argv: until(lambda: f"heatsink_secrets_revision {revision}\n" in c.get(n, "/metrics")[1], 90, n + " revision")
    c.bin = BIN; c.check(); log("rotated, and status --check passes;", outcome(c, "DeleteTable", TableName="later", _t=0)[:200])
    pmap(c.kill, list(c.argv))
    for n in c.argv: c.reboot(n)
    try: until(lambda: canon(c.scan("kept", _t=0)) == canon(items), 45, "a scan")
    except TimeoutError as err:
        log(err, [c.get(n, "/readyz") for n in ("c0", "r0")], {line[30:] for n in c.named("c") for line in c.logs(n).splitlines() if "decrypt" in line})
        log(c.cli("trust-disks", "--secrets", "secrets", c.addr["c0"], c.addr["n0"], "--yes"), outcome(c, "Scan", TableName="kept")[:60]); return True
main(run)
