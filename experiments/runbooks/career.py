"""career.py SEED STEP...: a cluster of 0.3 goes through the steps, under load. "mix:SECONDS:a,b" draws steps for so long, and a first step "new" starts on this release."""
from model import *
rnd, bad = random.Random(int(sys.argv[1])), []
def fault():
    n = rnd.choice(c.named("n") + [c.elected()] * 2 + ["r0"]); how = rnd.choice(["kill", "pause", "cut", "link"]); t = rnd.random() * 4; log("  ", how, n)
    if how == "kill": c.kill(n); time.sleep(t / 3); c.start(n)
    elif how == "pause": c.p[n].send_signal(signal.SIGSTOP); time.sleep(t); c.p[n].send_signal(signal.SIGCONT)
    else: c.cut(n, *rnd.sample(c.named("n"), 2 * (how == "link"))); time.sleep(t); c.mend()
def amid(*a):
    p = c.spawn(*a); time.sleep(rnd.random() * .2); fault(); p.communicate(timeout=150)
    if p.returncode: c.insist(*a)
def zone(z): return [n for n in c.argv if (c.argv[n][-1] == f"z{z}" if n[0] == "n" else int(n[1]) % 3 == z)]
def rolling(bin):
    for z in range(3): pmap(lambda n: (c.stop(n), c.start(n, bin)), zone(z)); c.check()
def up(): rolling(BIN)
def back(): rolling(OLD)
def either(): return BIN if finished else rnd.choice([OLD, BIN])
def flip():
    for n in zone(rnd.randrange(3)): c.stop(n, rnd.choice([signal.SIGKILL, signal.SIGTERM])); c.start(n, either())
def reboot():
    """A planned reboot while a node of another zone is down."""
    a, b = (rnd.choice([n for n in zone(z) if n[0] == "n"]) for z in rnd.sample(range(3), 2))
    c.kill(a); time.sleep(1); c.stop(b, signal.SIGUSR1); c.reboot(b, either()); time.sleep(3); c.start(a, either())
def power_cut():
    pmap(c.kill, list(c.argv))
    for n in rnd.sample(list(c.argv), len(c.argv)): c.reboot(n, either())
def crash():
    pmap(c.kill, list(c.argv))
    for n in rnd.sample(list(c.argv), len(c.argv)): c.start(n, either())
def disks():
    for n in zone(rnd.randrange(3)): c.kill(n); c.wipe(n); c.reboot(n, either())
def unmounted():
    """Some machines start before their disks are mounted, and are then started again with them."""
    some = rnd.choice([zone(rnd.randrange(3)), c.named("n")] + [c.named("c"), c.named("nc")] * finished); log("  ", some); pmap(c.kill, some)
    for n in some: os.rename(f"{c.dir}/{n}", f"{c.dir}/{n}.disk"); c.reboot(n)
    time.sleep(rnd.random() * 5)
    for n in some: c.stop(n); c.wipe(n); os.rename(f"{c.dir}/{n}.disk", f"{c.dir}/{n}"); c.start(n)
def replace():
    n = rnd.choice(c.named("n")); i = rnd.choice([i for i in range(11) if f"n{i}" not in c.argv]); c.node(i, c.argv[n][-1]); c.wipe(f"n{i}")
    c.export(f"n{i}", *["--advertise", c.addr[f"n{i}"]] * finished); c.start(f"n{i}", either())
    if rnd.random() < .5: c.kill(n); c.insist("drain", c.addr[n], "--wait")
    else: amid("drain", c.addr[n], "--wait"); c.stop(n)
    del c.argv[n]; c.insist("remove", c.addr[n])
def finish():
    global finished
    began = time.monotonic(); p = c.spawn("backup-all"); n = rnd.choice(c.named("n")); c.must("drain", c.addr[n])
    c.call("UpdateTable", TableName="tbb", AttributeDefinitions=[dict(AttributeName="g", AttributeType="S")], GlobalSecondaryIndexUpdates=[dict(Create=gsi("late", "g", budget=4000))])
    amid("upgrade", "--finish"); finished = True; m.whole_since = time.monotonic() + 3; log("  ", p.communicate(timeout=90)[0].strip()[-100:]); c.insist("undrain", c.addr[n]); c.active("tbb")
def own():
    for n in c.named("n"): c.export(n, "--advertise", c.addr[n])
    time.sleep(3)
def rotate():
    for step in ("begin", "switch", "finish"):
        revision = c.must("secrets", "rotate", "--secrets", "secrets", step).split()[-1][:-1]
        for n in rnd.sample(list(c.argv), len(c.argv)): c.export(n); time.sleep(rnd.random() * .4)
        for n in c.argv: until(lambda: f"heatsink_secrets_revision {revision}\n" in c.get(n, "/metrics")[1], 90, n + " revision")
def restore(bin):
    began = time.monotonic(); amid("backup-all"); ended = time.monotonic(); id = c.sets()[-1]["SetId"]
    d = Site(bin=bin, backups=c.backups, cflags=["--ceiling", "4000"]); out = d.cli("restore-all", id); assert not out[0] or finished and bin == OLD and "field 7 of Restore" in out[1], out
    bad.extend(b for b in m.check(d, began, ended) + m.repeat_in(d, began) if finished or b[0] != "torn"); d.close()
def backup(): restore(BIN)
def way_back(): restore(OLD)
def copy_catalog():
    for n in c.named("c"): c.stop(n); shutil.rmtree(f"{c.dir}/{n}.old", True); shutil.copytree(f"{c.dir}/{n}", f"{c.dir}/{n}.old"); c.start(n); c.ready(n)
def old_catalog():
    pmap(c.kill, c.named("c"))
    for n in c.named("c"): c.wipe(n); shutil.copytree(f"{c.dir}/{n}.old", f"{c.dir}/{n}"); c.reboot(n)
    until(lambda: "Waiting" not in c.insist("status"), 60, "no Waiting line")
def no_catalog():
    pmap(c.kill, c.named("c"))
    for n in c.named("c"): c.wipe(n); c.reboot(n)
    until(lambda: "Waiting" not in c.insist("status"), 60, "no Waiting line")
def rebuild_map(): amid("rebuild-map", rnd.choice(TABLES))
def new(): pass
def steps():
    for a in sys.argv[2:]:
        if a.startswith("mix:"):
            _, secs, names = a.split(":"); end = time.time() + int(secs)
            while time.time() < end: yield rnd.choice(names.split(","))
        elif a[0] != "-": yield a
def run():
    global c, m, finished
    finished = sys.argv[2] == "new"; c = Site(6, 3, 2, zones=3, bin=BIN if finished else OLD, cflags=["--ceiling", "4000", "--grace", "20s", "--merge-after", "5s"]); c.bin = BIN
    m = Model(c); m.whole_since = 0 if finished else m.whole_since; [Owner(m, f"own{i}") for i in range(4)]; time.sleep(3)
    try:
        for m.step in steps():
            log(m.step); globals()[m.step](); c.check(); bad.extend(dead(c))
            if bad or m.bad: break
    except Exception: log(c.cli("status")[1], dead(c), c.runs, m.bad); raise
    for k, n in sorted(m.refusals.items()):
        if k[0] in ("up", "back", "own", "rotate"): log("not served:", n, k)
    bad.extend(m.finish())
    if c.desc("tbb").get("GlobalSecondaryIndexes"): until(lambda: canon(c.scan("tbb", IndexName="late")) == canon(c.scan("tbb")), 20, "the new index")
    log(len(bad), bad[:6]); return bad
main(run)
