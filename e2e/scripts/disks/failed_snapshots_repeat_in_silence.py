"""A node comes back empty, on a file system that has no hard links and says so with EPERM. --control: it says so with ENOTSUP."""
from rig.disks import *

def body(c):
    c.start(disk=PassingDisk); c.table(); parallel(lambda i: c.put("p%d" % i, pad=noise(50_000)), range(200))
    n = c.nodes[0]; n.stop(); shutil.rmtree(n.disk.real + "/d")
    if not CONTROL: n.disk.rule("link", errno=1)
    n.start(); time.sleep(5); healthy = until(c.healthy, 70)
    say("healthy:", bool(healthy), "| /readyz:", n.get("/readyz"), re.findall(r"\n\w+snapshot_received_bytes.*", n.get("/metrics")[1]))
    say("lines about snapshots or links:", [l for p in c.procs for l in p.grep("snapshot|not permitted")]); say(c.cli("status").split("\n\n")[0])
    return not healthy
main(body)
