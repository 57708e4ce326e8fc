"""disaster.py SEED: the load stops, and two zones of three lose their disks, perhaps in a power cut and perhaps with control's. The runbooks must bring every item back."""
from model import *
def run():
    r = random.Random(int(sys.argv[1])); size, power, moved, catalogs, old = r.choice([3, 6, 5]), r.random() < .7, r.random() < .5, r.choice([0, 2, 2, 3]), r.random() < .3
    log(dict(size=size, power=power, moved=moved, catalogs=catalogs, old=old))
    c = Site(size, 3, 2, zones=3, bin=OLD if old else BIN, cflags=["--ceiling", "4000", "--grace", "20s"]); c.bin = BIN
    if old: roll(c, BIN)
    m = Model(c); time.sleep(5); assert not m.finish() or PLANT; c.check()
    lost = [n for n in c.named("n") if c.argv[n][-1] != "z2"]; wiped = c.named("c")[:catalogs]; down = list(c.argv) if power else lost + wiped; pmap(c.kill, down)
    for n in lost + wiped: c.wipe(n)
    for n in down:
        if not (moved and n in lost): c.reboot(n)
    def direct(*a): return a[0], "--secrets", "secrets", c.addr["c2"], c.addr["n2"], *a[1:]
    try:
        time.sleep(5); log(c.insist(*direct("trust-disks", "--yes"))[-200:])
        if moved:
            for n in lost: log(c.insist("declare-lost", c.addr[n], "--yes", t=40))
            for i, n in enumerate(lost): c.node(6 + i, c.argv.pop(n)[-1]); c.start(f"n{6 + i}")
            time.sleep(4)
        log(c.insist("upgrade", "--finish", t=40)[-80:]); log(c.cli(*direct("salvage"))[1][:400])
        for t in TABLES: log(c.insist(*direct("salvage", "--accept-loss", t), t=50)[-130:])
        c.call("UpdateTable", TableName="taa", GlobalSecondaryIndexUpdates=[dict(Delete=dict(IndexName="byg"))]); c.active("taa", 50)
        c.call("UpdateTable", TableName="taa", AttributeDefinitions=[dict(AttributeName="g", AttributeType="S")], GlobalSecondaryIndexUpdates=[dict(Create=gsi("byg", "g"))]); c.active("taa", 50)
        c.check(50)
        for n in lost * moved: c.insist("remove", c.addr[n], t=30)
    except Exception as e: log("STUCK", e, c.cli("status")[1], dead(c)); return True
    now = time.monotonic(); bad = m.check(c, now, now) + m.repeat_in(c, now)
    for w in m.writers: [w.one() for _ in range(100)]
    bad += m.finish() + dead(c); log(bad[:5]); return bad
main(run)
