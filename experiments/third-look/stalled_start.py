"""Nodes start on disks where one kind of call hangs. Each must say within 45 s that it is exiting, unless it gets ready. --plant=short waits only 10 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../bugs/disk/rig"))
from rig import *


def body(c):
    kinds = sys.argv[1].split(",")
    c.start(nodes=len(kinds))
    c.table(partitions=6)
    parallel(lambda i: c.put(str(i), v=noise(5000)), range(200))
    for n, kind in zip(c.nodes, kinds):
        n.stop()
        os.truncate(n.logfile, 0)
        n.disk.rule(kind, delay=600_000)
        n.start()
    time.sleep(10 if "--plant=short" in sys.argv else 45)
    ends = [(kind, bool(n.grep("exiting")), n.ready(), n.get("/healthz")[0], n.disk.hits()) for n, kind in zip(c.nodes, kinds)]
    say("(call, exiting, ready, /healthz, hits):", ends)
    return not all(exiting or ready for _, exiting, ready, _, _ in ends)


main(body)
