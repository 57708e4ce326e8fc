"""restores_through_faults.py [SECONDS] [FAULT...]: every kind of write goes to tables with recovery, while partitions are reshaped and processes and the store fail.

A restore to any second must hold each write that was answered before it, none that was sent after it, and each transaction whole.
Some run amid the faults, some afterwards, and some in a new cluster. --control has no faults.
Two faults come only if they are named: failover, of three control processes, and s3, a store that fails a tenth of its calls throughout."""
from rig.pasts import *
from rig.s3 import S3

words = [a for a in sys.argv[1:] if a[0] != "-"]
SECONDS = float(words[0]) if words else 15


def run():
    s3 = "s3" in words and S3(24100)
    c = Site(nodes=4, routers=2, backups=s3 and s3.url, controls=3 if "failover" in words else 1, cflags=QUICK + ["--merge-after", "5s", "--grace", "5s"])
    past, recovery, tables = Past(c), Recovery(c), ["plain", "hot", "indexed", "fitful"]
    settings = [dict(tags={"heatsink:partitions": "2"}), dict(tags={"heatsink:combine-writes": "on", "heatsink:stream-shards": "3"}),
                dict(attrs=["w"], GlobalSecondaryIndexes=[gsi("by-w", "w")]), {}]
    pmap(lambda a: c.create(a[0], budget=1000, **a[1]), zip(tables, settings))
    c.call("UpdateTimeToLive", TableName="hot", TimeToLiveSpecification=dict(Enabled=True, AttributeName="ttl"))
    past.open_accounts(tables[:3])
    for i in range(4): past.keep(lambda i=i: past.mix(f"w{i}", tables, large=100_000, transactions=.5), .02)
    for i in range(4): past.keep(lambda: past.sign_up("hot", "cup"), .02)
    for i in range(3): past.keep(past.pay, .02)
    past.keep(lambda: past.put_expiring("hot", f"x{random.randrange(30)}"), .05)
    for t in tables: recovery.turn(t)
    began, found = recovery.reach(*tables), []

    def attempt(op, **body):
        try: c.once(op, body, r=random.choice(c.routers)); counts[op] += 1
        except Err: counts[op + " failed"] += 1

    def reshape():
        table = random.choice(tables); parts = c.call("Heatsink.DescribePartitions", _t=120, TableName=table)["Partitions"]; p = random.choice(parts)
        spare = [c.addr[n] for n in c.named("n") if c.addr[n] not in p["Replicas"]]
        if random.random() < .2 and spare: attempt("Heatsink.MovePartition", TableName=table, PartitionId=p["Id"], From=random.choice(p["Replicas"]), To=spare[0])
        elif len(parts) > random.randint(1, 5): attempt("Heatsink.MergePartitions", TableName=table, AtHash=random.choice(parts[1:])["FirstHash"])
        else: attempt("Heatsink.SplitPartition", TableName=table, AtHash="%016x" % random.getrandbits(64))

    def toggle_stream(): attempt("UpdateTable", TableName=random.choice(["hot", "plain"]), StreamSpecification=specification(random.choice([None, random.choice(VIEWS)])))
    def toggle_recovery(): recovery.turn("fitful", False); time.sleep(random.choice([0, 0, 1])); recovery.turn("fitful", days=random.randint(1, 35))
    def restore_latest(): second = min(recovery.latest(t) for t in tables[:3]); found.append((second, restored(recovery, second, tables[:3])))

    def restart(*names, start=c.start):
        for n in names: c.p[n].kill()
        for n in names: c.p[n].wait()
        time.sleep(random.random())
        for n in names: start(n)
        c.ready(*names)

    def node(): return random.choice(c.named("n"))
    def pause(*names):
        for n in names: c.p[n].send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(1, 6))
        for n in names: c.p[n].send_signal(signal.SIGCONT)
    def cut(): c.cut(n := node(), *(m for m in c.named("nc") if m != n)); time.sleep(3); c.mend()
    def whole(): until(lambda: all(p["Healthy"] for t in tables for p in c.parts(t)), 240, "every partition is healthy")
    def wipe(): whole(); restart(node(), start=lambda n: (c.wipe(n), c.reboot(n))); whole()
    def store_down(): os.rename(store := c.dir + "/backups", store + "-away"); time.sleep(3); shutil.rmtree(store, True); os.rename(store + "-away", store)

    def go_back(n):
        restart(n, start=lambda n: (sh(f"cp -a --sparse=always {c.dir}/{n} {c.dir}/copy"), c.start(n))); time.sleep(3); whole()
        restart(n, start=lambda n: (c.wipe(n), os.rename(c.dir + "/copy", f"{c.dir}/{n}"), c.reboot(n))); whole()

    faults = dict(node=lambda: restart(node()), router=lambda: restart(random.choice(c.routers)), pause=lambda: pause(node()), pause_two=lambda: pause(*random.sample(c.named("n"), 2)),
                  pause_router=lambda: pause(random.choice(c.routers)), cut=cut, control=lambda: restart("c0"), wipe=wipe, store=store_down, toggle=toggle_recovery,
                  everything=lambda: restart(*c.argv, start=c.reboot), old_disk=lambda: go_back(node()), old_catalog=lambda: go_back("c0"),
                  no_catalog=lambda: restart("c0", start=lambda n: (c.wipe(n), c.reboot(n))))
    chosen, end = words[1:] or list(faults), time.time() + SECONDS
    faults["failover"] = lambda: random.choice([pause, restart])(c.elected())
    faults["s3"] = lambda: setattr(s3, "fault", lambda *_: random.random() < .1 and (random.choice(["500", "drop", "short", None]) or time.sleep(random.uniform(0, 6))))
    if CONTROL: time.sleep(SECONDS)
    else: past.keep(reshape, .3); past.keep(toggle_stream, 1); past.keep(restore_latest, 5)
    while time.time() < end:
        for name in random.sample(chosen, len(chosen)):
            if time.time() < end: log(name, "at", int(time.time())); faults[name](); counts["fault " + name] += 1; time.sleep(1)
    ended = int(time.time()) - 1
    if s3: s3.fault = lambda *_: None
    past.stop(); recovery.reach(*tables)
    wrong = [f"{t} has a gap: {recovery.windows(t)}" for t in tables[:3] if not any(first <= began and ended <= last for first, last in recovery.windows(t))]
    log({t: recovery.windows(t) for t in tables})
    seconds = random.sample(range(began + 1, ended), min(ended - began - 1, 60))
    found += pmap(lambda second: (second, restored(recovery, second, tables)), seconds[4:], 8)
    assert not dead(c), dead(c)
    cluster = recovery.timelines("plain")[0]["Cluster"]
    for n in c.argv: c.kill(n)
    heir = Recovery(Site(backups=c.backups, cflags=QUICK), cluster=cluster)
    found += pmap(lambda second: (second, restored(heir, second, tables)), seconds[:4])
    for second, items in found: wrong += past.wrong_at(second, items)
    log(dict(sorted(counts.items())))
    for line in wrong[:20]: log("WRONG", line)
    return wrong


main(run)
