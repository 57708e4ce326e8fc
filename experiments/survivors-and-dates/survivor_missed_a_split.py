"""A node is down while its table splits in two, and both pieces are then moved to a fourth. The other two lose their disks when the fourth has been sent one piece, and the first returns.
The first node has every item, so the salvage must keep them all. With --control the fourth has been sent nothing. --second sends it the second piece first.
--apart moves the larger piece to a fifth node, which is down for the first salvage.
--both sends the fourth both pieces, with items that the first node has missed. Those must be kept too."""
from survivors import *


def run():
    c = Site(3, 1, 1, nflags=["--snapshot-rate", "1"])
    c.create("scores", budget=4000, tags=FIXED)
    early, late = bulky(400), [dict(pk=S(f"late{i}")) for i in range(100 * has("both"))]
    c.fill("scores", early)
    c.check()
    time.sleep(2)
    c.kill("n0")
    split(c, "d" if has("second") else "3")
    until(lambda: len(p := c.parts("scores")) > 1 and all(x["Leader"] for x in p), 20, "a split")
    c.fill("scores", late)
    add_node(c, 3)
    has("apart") and add_node(c, 4)
    time.sleep(1)
    small, large = c.parts("scores")[::-1 if has("second") else 1]
    assert small["Leader"] == large["Leader"]
    leader, follower = sorted(["n1", "n2"], key=lambda n: c.addr[n] != small["Leader"])
    for part, target in [(large, "n4"), (small, "n3")] if has("apart") else [(small, "n3"), (large, "n3")]:
        move(c, part, "n0", target)
        until(lambda: received(c, target), 10, "a move begins")
    time.sleep(.2)
    c.kill(follower)  # the leader goes on sending, but can't end a move
    if not CONTROL:
        enough = small["Bytes"] + large["Bytes"] if has("both") else small["Bytes"] * (1 if has("apart") else 2.2)  # the two are sent side by side
        until(lambda: received(c, "n3") > enough, 15, "a piece is sent")
        time.sleep(.5)
    c.kill(leader)
    log("the fourth has received", received(c, "n3"), "bytes")
    has("apart") and c.kill("n4")
    c.wipe("n1"), c.wipe("n2")
    for n in ("n0", "n1", "n2"):
        c.start(n)
    time.sleep(5)
    if has("apart"):
        salvage(c, 2)
        c.start("n4")
        time.sleep(3)
    return not salvage(c) or any(lacks(c, early, late))


main(run)
