"""records_through_power_cuts.py [CUTS]: nodes with small caches lose power, and what they had not synced, while they flush and compact records of every size.

Consumers must get each acknowledged change once and in order, and the same again with any one node down."""
from rig.records import *
from rig.disks import Disk


class Fragile(Site):
    disks = {}

    def gid(s, n): return 0  # or the disks would turn it away

    def node(s, i):
        s.disks[f"n{i}"] = Disk(s, f"{s.dir}/n{i}")
        super().node(i)

    def cut_power(s, names):
        for n in names: s.p[n].send_signal(signal.SIGSTOP)
        for n in names: s.disks[n].do("cut", name="cut", chance=random.choice([0, .5]))
        for n in names: s.kill(n); s.disks[n].do("restore", name="cut"); s.reboot(n)
        s.ready(*names)


def run():
    c = Fragile(cflags=["--ceiling", "50000"], nflags=["--cache", "16", "--reserve", "16"]); ledger, tables = Ledger(c), ["both", "keys", "new"]
    live = [Consumer(Stream.create(c, t, view, budget=12000, tags={"heatsink:partitions": "3", "heatsink:stream-shards": "2"})).follow() for t, view in zip(tables, (VIEWS[0], VIEWS[3], VIEWS[1]))]
    for i in range(4): ledger.keep(lambda i=i: ledger.mix(f"w{i}", tables, large=300_000))
    for i in range(3): ledger.keep(lambda i=i: ledger.put(random.choice(tables), f"p{i}-{random.randrange(200)}", random.choice([40, 300, 1200, 20_000])))
    for _ in range(int(next((a for a in sys.argv[1:] if a[0] != "-"), 3))):
        time.sleep(random.uniform(2, 5)); c.cut_power(random.sample(c.named("n"), random.choice([1, 3, 3]))); counts["power cuts"] += 1
    ledger.stop(); c.check()
    wrong = ledger.check_all(live)
    for n in c.named("n"):
        c.stop(n)
        wrong += [f"without {n}, {k.stream.table} reads differently" for k in live if Consumer(k.stream).catch_up().by_shard != k.by_shard]
        c.start(n); c.check()
    log("MB on a disk:", c.disks["n0"].do("look")["used"] >> 20, wrong[-3:], dead(c))
    return wrong or dead(c)


main(run)
