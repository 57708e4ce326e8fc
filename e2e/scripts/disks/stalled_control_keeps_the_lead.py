"""The disk of the elected control process, one of three, stalls just after a change to the catalog.
--one-file: only the database's sync hangs. --control: it stalls just before the change."""
from rig.disks import *

def body(c):
    c.start(fuse=False, controls=3, control_fuse=True, disk=PassingDisk); c.table(); time.sleep(5)
    k = c.elected(); k.disk.rule("write", "/member/")  # only counts
    while True:  # until etcd is at rest
        seen = len(k.disk.hits()); time.sleep(1.5)
        if seen == len(k.disk.hits()): break
    if not CONTROL: c.new_key("last")
    k.disk.clear()
    k.disk.rule("sync", "/db$" * ("--one-file" in sys.argv), delay=3_600_000); began = time.time(); say(k.name, "is elected, and its disk has stalled")
    if not CONTROL: time.sleep(0.2); say("ListTables ->", c.call("ListTables", {})[0])
    back = until(lambda: c.call("Heatsink.CreateAccessKey", dict(Tables=["*"], Rights=["read"]))[0] == 200, 70); took = time.time() - began
    say("control", "served again" if back else "is still down", "after %.1f s. Stuck:" % took, [h.split("/")[-1][-8:] for h in k.disk.hits()], [l[30:130] for l in k.grep("WARN|ERROR")])
    return took > 15
main(body)
