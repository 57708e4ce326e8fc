"""followers_last_write.py [SPLITS]: a follower is killed 0.2 s after a write. Its partition is split that many times, with no election, and the other two lose their disks.
The follower had logged the write, so the salvage must keep it. With --control the kill comes after 3 s. --leader kills the leader instead."""
from survivors import *


def run():
    c = Site(3, 1, 1)
    c.create("scores", budget=200, tags=FIXED)
    c.check()
    time.sleep(5)
    leader = c.parts("scores")[0]["Leader"]
    survivor = next(n for n in c.named("n") if (c.addr[n] == leader) == has("leader"))
    items = [dict(pk=S(i)) for i in range(5)]
    for item in items:
        c.call("PutItem", TableName="scores", Item=item)
    time.sleep(3 if CONTROL else .2)
    c.kill(survivor)
    for i in range(next((int(a) for a in sys.argv[1:] if a.isdigit()), 1)):
        split(c, "%x" % (15 - i))
        time.sleep(1)
    log("the same leader throughout:", {p["Leader"] for p in c.parts("scores")} == {leader})
    for n in set(c.named("n")) - {survivor}:
        c.kill(n), c.wipe(n)
    for n in c.named("n"):
        c.start(n)
    time.sleep(5)
    return not salvage(c) or any(lacks(c, items))


main(run)
