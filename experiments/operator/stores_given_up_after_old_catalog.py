"""Control runs on a catalog from before a table was made (--empty: on none). For 30 s that table's three nodes can't read their
data files, and are restarted if they exit. No byte is damaged, so a majority must keep its stores. --control keeps the latest catalog."""
import os, sys; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../bugs/libraries/rig")
from rig import *
def body(c):
    c.start(); k = c.controls[0]
    k.stop(signal.SIGTERM); shutil.copytree(k.dir, k.dir + ".old"); k.start(); until(k.ready, 30, "control")
    c.table(); c.put("precious", gold=1000); parallel(lambda i: c.put("filler%d" % i, v=noise(100_000)), range(500)); k.stop(signal.SIGTERM)
    for n in c.nodes: n.stop(); n.disk.rule("read", r"\.(sst|blob)$", errno=5)
    if not CONTROL:
        shutil.rmtree(k.dir)
        if "--empty" not in sys.argv: os.rename(k.dir + ".old", k.dir)
    k.start(); end = time.time() + 30
    while time.time() < end:
        for n in c.nodes: n.alive() or n.start()
        time.sleep(.5)
    for n in c.nodes: n.disk.clear(); assert n.grep("still can't be read"), n.log()[-900:]
    until(lambda: all([(n.alive() or n.start()) and n.ready() for n in c.nodes]), 15)
    for n in c.nodes: say(n.name, "set aside:", n.set_aside(), "refusals:", len(n.grep("the store is kept")))
    try: say("read:", c.get("precious", limit=20))
    except RuntimeError as e: say("with the disks well again:", e)
    say([l for l in c.cli("status").split("\n") if l.startswith(("Health", "Waiting", "Tables"))])
    return sum(bool(n.set_aside()) for n in c.nodes) > 1
main(body)
