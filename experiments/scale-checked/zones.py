"""Each zone in turn is down for long enough that its logs are cut on small disks, and then returns.
Run it with e2e/scripts/run, by its absolute path."""
from rig.counters import *
def body(c):
    def prep(n): c.tmpfs(os.path.dirname(n.dir), "330m")
    c.start(nodes=6, fuse=False, node_args=["--reserve", "32", "--cache", "32"], control_args=["--grace", os.environ.get("GRACE", "10m")], prepare=prep)
    c.table(partitions=6, reshape="on")
    load = Load(c, threads=4, keys=60, sizes=(700, 20000, 100000), pause=0)
    for round in range(3):
        time.sleep(5)
        zone = c.nodes[round % 3::3]
        for n in zone: n.stop()
        time.sleep(70); say("acks", load.acks, subprocess.getoutput(f"df -m {c.dir}/node*/ | awk '{{print $3}}' | xargs"))
        for n in zone: n.start()
        if round % 2:
            time.sleep(random.random() * 2); n = random.choice(zone); n.stop(); n.start()
        began = time.time(); time.sleep(3)
        ok = until(lambda: c.healthy(), 200); say("healthy", bool(ok), time.time() - began, [re.findall(r"\nheatsink_node_snapshots\S* (\d+)", n.get("/metrics")[1]) for n in c.nodes])
        if not ok: say(c.cli("status")); return True
    wrong = load.check()
    say(c.cli("compare", "--secrets", "secrets", c.nodes[0].addr), [p.name for p in c.procs if not p.alive()], c.nodes[0].grep("snapshot|log")[:5])
    return wrong or not all(p.alive() for p in c.procs)
main(body)
