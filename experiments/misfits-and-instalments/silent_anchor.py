"""silent_anchor.py pause|kill [OLD...]: a router dies among transfers between two tables, whose nodes differ, and the deciding table's nodes are away for 30 s.

That is long enough for the locks' leader to ask control. The table must survive, and each transfer be in both tables or neither (P67).
The members OLD run HEATSINK_EARLIER. --plant=half writes half a transfer."""
from rig import *


def run():
    fault, *old = ARGS
    c = Cluster(nodes=9, bin=EARLIER if old else BIN)
    for n in [n for n in c.argv if old and n not in old]:
        c.stop(n), c.start(n, BIN), c.ready(n)
    locked, anchor = tables_apart(c)
    away, confirmed = hosts(c, anchor), set()
    with ThreadPoolExecutor(1) as pool:
        pool.submit(transfer_until, c, (locked, anchor), time.time() + 2, confirmed, .2)  # a table that is short of tokens would change which one decides
        time.sleep(1.7)
        for n in away:
            c.p[n].send_signal(signal.SIGSTOP)
        time.sleep(.1)
        c.kill("r0")
    for n in away if fault == "kill" else ():
        c.kill(n)
    c.start("r0"), c.ready("r0")
    time.sleep(30)
    meanwhile = send(c, sign("Scan", dict(TableName=locked, ConsistentRead=True), {})).kind
    for n in away:
        c.start(n) if fault == "kill" else c.p[n].send_signal(signal.SIGCONT)
    if PLANT:
        put_item(c, locked, dict(pk=S("half")))
    one, other = [{i["pk"]["S"] for i in c.scan(t)} for t in (locked, anchor)]
    dead = [n for n in c.argv if c.p[n].poll() is not None]
    log("a scan meanwhile:", meanwhile, "confirmed:", len(confirmed), "stored:", len(one), len(other), "dead:", dead)
    if one != other or not confirmed <= one or dead:
        return True
    assert meanwhile != "OK", "no lock was left"


main(run)
