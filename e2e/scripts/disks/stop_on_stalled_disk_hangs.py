"""A node's disk stalls, and 5 s later the node gets SIGTERM. It should give up 30 s into the stall. --control: no SIGTERM.
The log is the evidence, since a process can't vanish while a FUSE call is outstanding."""
from rig.disks import *
from rig.counters import Load

def body(c):
    c.start(); c.table(); Load(c, threads=1, sizes=(100,), pause=0.05)
    n = c.nodes[0]; n.disk.rule("write|sync", delay=600_000); time.sleep(5)
    assert n.grep("stalled=true"), "no stall"
    if not CONTROL: n.p.send_signal(signal.SIGTERM)
    gave_up = until(lambda: n.grep("exiting") or not n.alive(), 60)
    say("gave up:", bool(gave_up), "/healthz:", n.get("/healthz")[0], [l[30:] for l in n.grep(".")[-2:]])
    return not gave_up
main(body)
