"""A node is down while its table is written, and its replica is then moved to a fourth. The other two lose their disks before the move ends, and the first returns.
The fourth has been sent every item, so the salvage must keep them all.
--unsent loses the disks while the fourth has only a part: the salvage must then keep what the first had.
--restart kills the fourth too, and starts it again. --new-control restarts control. --plant=lose leaves an item out."""
from survivors import *


def run():
    c = Site(3, 1, 1, nflags=["--snapshot-rate", "1"])
    c.create("scores", budget=4000, tags=FIXED)
    early, late = bulky(300), [dict(pk=S(f"late{i}")) for i in range(300)]
    c.fill("scores", early[PLANT == "lose":])
    c.check()
    add_node(c, 3)
    c.kill("n0")
    c.fill("scores", late)
    time.sleep(2)
    part, = c.parts("scores")
    leader, follower = sorted(["n1", "n2"], key=lambda n: c.addr[n] != part["Leader"])
    move(c, part, "n0", "n3")
    time.sleep(.3)
    c.kill(follower)  # the leader goes on sending, but can't end the move
    time.sleep(0 if has("unsent") else 6)
    c.kill(leader)
    log("the fourth has received", received(c, "n3"), "bytes")
    restarted = ["n3"] * has("restart") + ["c0"] * has("new-control")
    pmap(c.kill, restarted)
    c.wipe("n1"), c.wipe("n2")
    for n in ["n0", "n1", "n2"] + restarted:
        c.start(n)
    time.sleep(5)
    if not salvage(c):
        return True
    of_early, of_late = lacks(c, early, late)
    c.fill("scores", [dict(pk=S("after"))])
    c.check()
    return of_early or of_late and not has("unsent") or dead(c)


main(run)
