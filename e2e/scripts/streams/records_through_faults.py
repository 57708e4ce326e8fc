"""records_through_faults.py [SECONDS] [FAULT...]: every kind of write goes to tables of every view type, while partitions are reshaped and processes fail.

Consumers that follow the streams must get each acknowledged change once and in order, and a later one the same. --control has no faults."""
from rig.records import *

words = [a for a in sys.argv[1:] if a[0] != "-"]
SECONDS = float(words[0]) if words else 15


def run():
    c = Site(nodes=4, routers=2, cflags=["--ceiling", "5000", "--merge-after", "5s", "--grace", "5s"])
    ledger, tables = Ledger(c), ["both", "new", "old", "keys", "fitful"]
    tags = [{"heatsink:stream-shards": "1", "heatsink:partitions": "3"}, {"heatsink:combine-writes": "on"}, {"heatsink:stream-shards": "3"}, {}, {"heatsink:partitions": "2"}]
    streams = pmap(lambda a: Stream.create(c, a[0], a[1], budget=2000, tags=a[2]), zip(tables, VIEWS + VIEWS, tags))
    live = [Consumer(s).follow() for s in streams]
    c.call("Heatsink.PrepareTable", TableName="both", KeyPrefixes=["cup"], Until=int(time.time()) + 3600)
    for t in ("both", "fitful"): c.call("UpdateTimeToLive", TableName=t, TimeToLiveSpecification=dict(Enabled=True, AttributeName="ttl"))
    for i in range(6): ledger.keep(lambda i=i: ledger.mix(f"w{i}", tables, large=100_000), .005)
    for i in range(12): ledger.keep(lambda i=i: ledger.sign_up(("both", "new", "fitful")[i % 3], "cup"), .01)
    ledger.keep(lambda: ledger.put_expiring(random.choice(("both", "fitful")), f"x{random.randrange(30)}"), .01)

    def attempt(op, **body):
        try: c.once("Heatsink." + op, body, r=random.choice(c.routers)); counts[op] += 1
        except Err: counts[op + " failed"] += 1

    def reshape():
        table = random.choice(tables); parts = c.call("Heatsink.DescribePartitions", _t=120, TableName=table)["Partitions"]; p = random.choice(parts)
        spare = [c.addr[n] for n in c.named("n") if c.addr[n] not in p["Replicas"]]
        if random.random() < .2 and spare: attempt("MovePartition", TableName=table, PartitionId=p["Id"], From=random.choice(p["Replicas"]), To=spare[0])
        elif len(parts) > random.randint(1, 7): attempt("MergePartitions", TableName=table, AtHash=random.choice(parts[1:])["FirstHash"])
        else: attempt("SplitPartition", TableName=table, AtHash="%016x" % random.getrandbits(64))

    def toggle():
        streams[-1].disable()
        streams.append(Stream.enable(c, "fitful", random.choice(VIEWS))); live.append(Consumer(streams[-1]).follow())

    def restart(*names, start=c.start):
        for n in names: c.p[n].kill()
        for n in names: c.p[n].wait()
        time.sleep(random.random())
        for n in names: start(n)
        c.ready(*names)

    def node(): return random.choice(c.named("n"))
    def pause(): p = c.p[node()]; p.send_signal(signal.SIGSTOP); time.sleep(random.uniform(1, 3)); p.send_signal(signal.SIGCONT)
    def cut(): c.cut(n := node(), *(m for m in c.named("nc") if m != n)); time.sleep(3); c.mend()
    def whole(): until(lambda: all(p["Healthy"] for t in tables for p in c.parts(t)), 240, "every partition is healthy")
    def wipe(): whole(); restart(node(), start=lambda n: (c.wipe(n), c.reboot(n))); whole()

    def old_disk():
        restart(n := node(), start=lambda n: (sh(f"cp -a --sparse=always {c.dir}/{n} {c.dir}/copy"), c.start(n))); time.sleep(2); whole()
        restart(n, start=lambda n: (c.wipe(n), os.rename(c.dir + "/copy", f"{c.dir}/{n}"), c.reboot(n))); whole()

    def old_catalog():
        restart("c0", start=lambda n: (sh(f"cp -a --sparse=always {c.dir}/c0 {c.dir}/copy"), c.start(n))); time.sleep(4)
        restart("c0", start=lambda n: (c.wipe(n), os.rename(c.dir + "/copy", c.dir + "/c0"), c.reboot(n)))

    budgets = collections.Counter()
    def grow():
        table = random.choice(["new", "keys", "fitful"]); budgets[table] += 1
        if budgets[table] <= 2: c.call("UpdateTable", _t=120, TableName=table, ProvisionedThroughput=units(2500 << budgets[table]))

    faults = dict(grow=grow, node=lambda: restart(node()), router=lambda: restart(random.choice(c.routers)), pause=pause, cut=cut, control=lambda: restart("c0"), wipe=wipe,
                  everything=lambda: restart(*c.argv, start=c.reboot), old_disk=old_disk, old_catalog=old_catalog, no_catalog=lambda: restart("c0", start=lambda n: (c.wipe(n), c.reboot(n))))
    chosen, end = words[1:] or list(faults), time.time() + SECONDS
    if CONTROL: time.sleep(SECONDS)
    else: ledger.keep(reshape, .2); ledger.keep(toggle, 2)
    while time.time() < end:
        for name in random.sample(chosen, len(chosen)):
            if time.time() < end: log(name); faults[name](); counts["fault " + name] += 1; time.sleep(1)
    ledger.stop()
    assert not dead(c), dead(c)
    log("shards:", [len(s.shards()) for s in streams])
    return ledger.check_all(live)


main(run)
