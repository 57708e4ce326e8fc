"""moves_cut_short.py SEED: a node is down while its table splits at random, and the pieces are moved to two more nodes. At a random moment the other two lose their disks, and the first returns.
The salvage must end, and keep every item that the first had. --plant=lose leaves one out."""
from survivors import *


def run():
    rnd = random.Random(sys.argv[1])
    c = Site(3, 1, 1, nflags=["--snapshot-rate", "1"])
    c.create("scores", budget=4000, tags=FIXED)
    early, late = bulky(300), [dict(pk=S(f"late{i}")) for i in range(100)]
    c.fill("scores", early[PLANT == "lose":])
    c.check()
    time.sleep(2)
    c.kill("n0")
    for _ in range(rnd.randint(2, 6)):
        split(c, "%016x" % rnd.getrandbits(64))
    c.fill("scores", late)
    add_node(c, 3), add_node(c, 4)
    time.sleep(1)
    parts = c.parts("scores")
    leader, follower = sorted(["n1", "n2"], key=lambda n: c.addr[n] != parts[0]["Leader"])
    for part in parts:
        rnd.random() < .85 and move(c, part, "n0", rnd.choice(["n3", "n4"]))
    for n, longest in (follower, 1.2), (leader, 3.5):
        time.sleep(rnd.uniform(.1, longest))
        c.kill(n), c.wipe(n)
    for n in ("n0", "n1", "n2"):
        c.start(n)
    time.sleep(5)
    log(c.cli("salvage", "--secrets", "secrets", c.addr["n0"])[1].split("heatsink:")[0], "before the salvage, the first node has", gauge(c, "n0", "heatsink_node_replicas"), "replicas")
    return not salvage(c, 3) or lacks(c, early, late)[0] or dead(c)


main(run)
