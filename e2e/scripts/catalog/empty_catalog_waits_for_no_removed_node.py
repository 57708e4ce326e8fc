"""Beside an empty catalog and three empty nodes, one old node reports. Control then fails over, reboots or goes on, and the other old nodes
come back, or are declared lost. No old table may be denied while they are awaited, and the wait must end.
Usage: empty_catalog_waits_for_no_removed_node.py none|failover|reboot back|lost|most|stale
With most, all but two come back, and one is declared lost. With stale, the first old node has missed that two others were drained and removed, unless --control is given."""
from rig.catalogs import *
FAULT, END = sys.argv[1:3]
def go():
    c = Cluster(nodes=11 if END == "stale" else 9, routers=1, controls=3 if FAULT == "failover" else 1); names = [f"game{i}" for i in range(4)]; bad = []
    def check(what, good, *more): log("ok " if good else "BAD", what, *more); bad.extend([] if good else [what])
    def read(t, secs=20): o, j = c.sure("GetItem", {"TableName": t, "Key": key("ann"), "ConsistentRead": True}, secs); return "empty" if o == "ok" and "Item" not in j else o
    def make(t): c.create(t, parts=1); c.must("PutItem", {"TableName": t, "Item": key("ann")})
    def each(f):
        seen = {}
        for thread in [bg(lambda t: seen.update({t: f(t)}), t) for t in names]: thread.join()
        return seen
    def waits(when):
        seen = each(lambda t: c.call("DescribeTable", {"TableName": t})[0]); check(when + ": none denied", "ResourceNotFoundException" not in seen.values(), seen)
    healthy(c); zone, first = c.nodes[:9:3], c.nodes[8]; others = [n for n in c.nodes[:8] if n not in zone]
    if END == "stale":
        if not CONTROL: kill([first])
        for n in c.nodes[9:]: log(c.cli("drain", n.addr))
        time.sleep(3); kill(c.nodes[9:])
        for n in c.nodes[9:]: assert until(lambda: c.cli("remove", n.addr)[0] == 0, 40, 1), c.cli("remove", n.addr)
        time.sleep(2)
    for t in names: make(t)
    kill(c.procs)
    for n in zone: shutil.rmtree(n.dir)
    go_back(c, None); start(zone + c.routers); check("empty nodes are no cluster", not ready(c.routers, 8))
    start([first]); time.sleep(5); waits("one old node")
    if FAULT == "reboot": kill(c.controls); forget_marks(c, c.controls); start(c.controls); time.sleep(6)
    if FAULT == "failover":
        for p in c.controls: kill([p]); time.sleep(3); start([p]); time.sleep(2)
    if FAULT != "none": waits("after the " + FAULT)
    gone = {"lost": others, "most": others[:2]}.get(END, []); start([n for n in others if n not in gone]); time.sleep(5)
    for n in gone[:1] if END == "most" else gone: check("declare-lost " + n.addr, until(lambda: c.cli("declare-lost", n.addr, "--yes")[0] == 0, 12, 1))
    answer = c.sure("CreateTable", table("later", parts=1), 30); check("a table can be made", answer[0] == "ok", str(answer)[:400])
    if answer[0] != "ok" and END == "stale":
        log("the way out:", c.cli("declare-lost", c.nodes[9].addr, "--yes"), c.sure("CreateTable", table("last", parts=1), 10)[0])
    if not gone: seen = each(read); check("old tables serve", set(seen.values()) == {"ok"}, seen)
    log(c.cli("status")[1]); check("no crash", not crashed(c)); return bool(bad)
main(go)
