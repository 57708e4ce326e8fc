"""served_table_taken_for_unopened.py [empty] [one]: control goes back to a catalog from before a table (or an empty one), and two nodes get new disks (or one does, while another is down).
The table must come back, by salvage if need be. With --control the catalog stays."""
from rig.machines import *
def run():
    c = Site(3, 1, 1); c.stop("c0"); shutil.copytree(c.dir + "/c0", c.dir + "/copy"); c.start("c0")
    c.create("scores"); items = [dict(pk=S(i)) for i in range(50)]; c.fill("scores", items); c.check()
    lost = ["n0", "n1"][:1 if "one" in sys.argv else 2]; pmap(c.kill, ["c0", "n0", "n1"])
    for n in lost: c.wipe(n)
    if not CONTROL: c.wipe("c0"); "empty" in sys.argv or os.rename(c.dir + "/copy", c.dir + "/c0")
    for n in ["c0", *lost]: c.reboot(n)
    time.sleep(10); log("the table is", outcome(c, "DescribeTable", _t=0, TableName="scores").split('"TableStatus": ')[-1][:11], "and a read gets", (read := outcome(c, "GetItem", _t=0, TableName="scores", Key=items[0]))[:80])
    if len(lost) > 1:
        # They were most of the escrow's keepers, so control waits for an operator, and must say so.
        said = c.cli("salvage", "--secrets", "secrets", c.addr["n2"], "--accept-loss", "scores", "--keep", t=20); assert said[0] != 0 and "trust-disks" in said[1], said
        log(c.insist("trust-disks", "--secrets", "secrets", c.addr["c0"], "--yes"))
        try: log(c.insist("salvage", "--secrets", "secrets", c.addr["n2"], "--accept-loss", "scores", "--keep", t=10))
        except RuntimeError as e: log(e); log(c.cli("backup-all", t=10)); assert "never opened" in str(e); return True
    else: c.start("n1"); time.sleep(10); log("with the node back, it is", c.desc("scores")["TableStatus"])
    return "NotFound" in read or canon(c.scan("scores")) != canon(items)
main(run)
