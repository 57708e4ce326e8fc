"""Every node loses power at once, 25 times, under a checked load.
Run it with e2e/scripts/run, by its absolute path."""
from rig.counters import *
def body(c):
    c.start(nodes=3, node_args=["--cache", "16"]); c.table(partitions=3, reshape="on")
    load = Load(c, threads=6, keys=100, sizes=(100, 100, 700, 3000, 20000, 300000) if not CONTROL else (100, 700))
    for round in range(25):
        time.sleep(random.uniform(1, 6)); before = load.acks
        for n in c.nodes: n.p.send_signal(signal.SIGKILL)
        for n in c.nodes: n.p.wait()
        for n in c.nodes:
            n.disk.do("cut", name="x", chance=random.choice((0, .5, .9))); n.disk.do("restore", name="x"); n.forget_mark(); n.start()
        if not until(lambda: all(n.ready() for n in c.nodes), 90): say("not ready", [n.log()[-600:] for n in c.nodes]); return True
        until(lambda: load.acks > before + 20, 60, "writes")
    wrong = load.check(); until(c.healthy, 60)
    say(c.cli("compare", "--secrets", "secrets", c.nodes[0].addr), [p.name for p in c.procs if not p.alive()])
    return wrong or not all(p.alive() for p in c.procs)
main(body)
