"""A node misses a new table's writes. Then the machine of control and of a second node goes back to a copy from before the table, and the third node is late.
No read may deny the table or its items, and all must be there once the third is back.
--empty-catalog, --empty-node and --keep-catalog change what is put back. --new-router restarts the router.
--level-3 upgrades from $HEATSINK_OLD without --finish. With --control no node misses the writes. --plant=lose leaves an item out."""
from look import *


def run():
    c = (at_level_3 if has("level-3") else Site)(3, 1, 1)
    c.create("earlier")
    c.check()
    for n in ("c0", "n0"):
        c.stop(n)
        shutil.copytree(f"{c.dir}/{n}", f"{c.dir}/copy-{n}")
        c.start(n)
    c.check()
    c.create("scores", tags={"heatsink:partitions": "1"})
    c.check()
    if not CONTROL:
        c.kill("n2")
    items = [dict(pk=S(i)) for i in range(50)]
    c.fill("scores", items[PLANT == "lose":])
    time.sleep(2)
    pmap(c.kill, ["c0", "n0", "n1"] + ["n2"] * CONTROL)
    for n, empty in [("n0", has("empty-node"))] + [("c0", has("empty-catalog"))] * (not has("keep-catalog")):
        c.wipe(n)
        if not empty:
            os.rename(f"{c.dir}/copy-{n}", f"{c.dir}/{n}")
    c.reboot("c0"), c.reboot("n0"), c.start("n2")
    if has("new-router"):
        c.kill("r0"), c.start("r0")
    wrong = False
    for _ in range(2):
        time.sleep(3)
        read = outcome(c, "GetItem", _t=0, TableName="scores", Key=items[0], ConsistentRead=True)
        log("the table is", outcome(c, "DescribeTable", _t=0, TableName="scores").split('"TableStatus": ')[-1][:250], "and a strong read gets", read[:90])
        wrong |= read == "200 {}" or "NotFound" in read
    c.start("n1")
    c.active("scores", 60)
    time.sleep(5)
    left = len(c.scan("scores"))
    log("with the third node back it has", left, "of", len(items), "items")
    return wrong or left != len(items)


main(run)
