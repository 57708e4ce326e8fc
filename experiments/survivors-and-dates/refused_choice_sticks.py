"""A node misses a split. One piece then trades a member for a fifth node, and the other is sent whole to a fourth, whose move can't end. Two disks are lost, and the fifth node is down.
A salvage is refused until the fifth is back. The fourth has its piece whole, so the next salvage must keep every item.
With --control no salvage is tried before the fifth is back."""
from survivors import *


def run():
    c = Site(3, 1, 1, nflags=["--snapshot-rate", "1"])
    c.create("scores", budget=4000, tags=FIXED)
    c.fill("scores", items := bulky(300))
    c.check()
    time.sleep(2)
    c.kill("n0")
    split(c, "c")
    until(lambda: len(p := c.parts("scores")) > 1 and all(x["Leader"] for x in p), 20, "a split")
    add_node(c, 3), add_node(c, 4)
    move(c, c.parts("scores")[1], "n1", "n4")
    until(lambda: c.addr["n1"] not in c.parts("scores")[1]["Replicas"], 20, "a move")
    time.sleep(2)
    first = c.parts("scores")[0]
    leader, follower = sorted(["n1", "n2"], key=lambda n: c.addr[n] != first["Leader"])
    move(c, first, "n0", "n3")
    time.sleep(.3)
    c.kill(follower)  # the leader goes on sending, but can't end the move
    until(lambda: received(c, "n3") > first["Bytes"], 15, "a piece is sent")
    time.sleep(.5)
    pmap(c.kill, [leader, "n4"])
    c.wipe("n1"), c.wipe("n2")
    for n in ("n0", "n1", "n2"):
        c.start(n)
    time.sleep(5)
    CONTROL or salvage(c, 1)
    c.start("n4")
    until(lambda: c.parts("scores")[1]["Healthy"], 40, "the second piece is healthy")
    if salvage(c, 3):
        return any(lacks(c, items))
    c.kill("c0"), c.start("c0")
    time.sleep(5)
    log("after a restart of control:", salvage(c) and lacks(c, items))
    return True


main(run)
