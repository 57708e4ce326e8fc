"""torture.py SEED SECONDS [--plant=WHAT]: the runbooks, one after another and with faults in their midst, under recorded load.
--plant changes the record or the table, to show that a check can fail."""
from hs import *
from load import Load
import random
rnd, secs = random.Random(int(sys.argv[1])), int(sys.argv[2]); bad = []
class Machines(Cluster):
    """Each process has its own group ID, by which it can be cut off, and its own folder of marks, which a reboot empties."""
    def gid(s, n): return 40000 + int(s.addr[n][-3:])
    def start(s, n, bin=None):
        argv = [f"{s.marks}/{n}" if a == s.marks else a for a in s.argv[n]]; os.makedirs(f"{s.marks}/{n}", exist_ok=True)
        with open(f"{s.dir}/{n}.log", "ab") as f: s.p[n] = subprocess.Popen([s.bin] + argv, stdout=f, stderr=f, env=s.env, group=s.gid(n))
    def reboot(s, n): shutil.rmtree(f"{s.marks}/{n}"); s.start(n)
    def wipe(s, n): shutil.rmtree(f"{s.dir}/{n}")
def nft(text): subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)
def must(*a, t=120, on=None):
    rc, out = (on or c).cli(*a, t=t)
    if rc: raise RuntimeError(f"{a}: {rc} {out[-600:]}")
    return out
def elected():
    e = c.call("Heatsink.DescribeCluster")["Elected"]; return next(n for n in c.addr if c.addr[n] == e)
def fault(n=None):
    n = n or rnd.choice(NODES + [elected()] * 4 + ["r0"]); how = rnd.choice(["kill", "pause", "cut"]); t = rnd.random() * 5; log("  ", how, n)
    if how == "kill": c.kill(n); time.sleep(t / 3); c.start(n)
    elif how == "pause": c.p[n].send_signal(signal.SIGSTOP); time.sleep(t); c.p[n].send_signal(signal.SIGCONT)
    else:
        nft("table ip cut { chain o { type filter hook output priority 0; meta skgid %d drop; tcp dport %s drop; }\n}" % (c.gid(n), c.addr[n][-5:])); time.sleep(t); nft("delete table ip cut")
def amid(*a):
    """Runs a command with a fault in its midst, and repeats it until it succeeds."""
    p = c.spawn(*a); time.sleep(rnd.random() * .7); fault(); p.communicate(timeout=150)
    if p.returncode: until(lambda: c.cli(*a, t=120)[0] == 0, 120, str(a))
def retire():
    n = rnd.choice(NODES); amid("drain", c.addr[n], "--wait")
    if any(c.addr[n] in p["Replicas"] for p in c.call("Heatsink.DescribePartitions", TableName="src")["Partitions"]): bad.append(("a drained node votes", n))
    c.stop(n); until(lambda: c.cli("remove", c.addr[n])[0] == 0, 30, "remove")
    if rnd.random() < .6: c.wipe(n)
    c.start(n)
def zones():
    for z in rnd.sample(range(3), 2):
        for n in NODES[z::3]: c.kill(n); c.wipe(n); c.start(n)
        if rnd.random() < .5: fault(elected())
        if rnd.random() < .5: c.check()
        else: [until(lambda: c.get(n, "/replicatedz")[0] == 200, 90, "replicatedz") for n in NODES[z::3]]
def rotate():
    for step in ("begin", "switch", "finish"):
        revision = must("secrets", "rotate", "--secrets", c.dir + "/secrets", step).split()[-1][:-1]; fault(rnd.choice(list(c.argv)))
        for n in c.argv: until(lambda: f"heatsink_secrets_revision {revision}\n" in c.get(n, "/metrics")[1], 90, n + " revision")
def power_cut():
    pmap(c.kill, list(c.argv))
    for n in rnd.sample(list(c.argv), len(c.argv)): c.reboot(n); time.sleep(rnd.random() * .3)
def reboot(): n = rnd.choice(NODES); c.stop(n, signal.SIGUSR1); c.reboot(n)
def control_disk(): n = elected(); c.kill(n); c.wipe(n); c.start(n)
KEYS = {}
def keys():
    for _ in "ab": k = c.call("Heatsink.CreateAccessKey", Tables=["*"], Rights=["read"])["AccessKey"]; k = k["AccessKeyId"], k["SecretAccessKey"]; KEYS[k] = True
    if PLANT != "key": c.call("Heatsink.RevokeAccessKey", AccessKeyId=k[0])
    KEYS[k] = False; fault(elected())
def check_keys():
    for k, live in KEYS.items():
        try: c.call("ListTables", _key=k); works = True
        except Err as e: works = e.type != "UnrecognizedClientException"
        if works != live: bad.append(("key", k[0], "should work:", live))
def backup():
    began = time.monotonic(); amid("backup-all"); ended = time.monotonic(); id = c.sets()[-1]["SetId"]
    p = d.spawn("restore-all", id); time.sleep(rnd.random()); p.kill(); n = rnd.choice(["n0", "c0"]); d.kill(n); d.start(n)
    must("restore-all", id, on=d); bad.extend(load.check_table(d, "src", began, ended)); pmap(d.drop, d.call("ListTables")["TableNames"]); must("backup-sets", "delete", id)
def trust_disks():
    """A power cut, after which a node and a control process stay away."""
    away = [rnd.choice(NODES), rnd.choice(CONTROLS)]; back = [n for n in c.argv if n not in away]; pmap(c.kill, list(c.argv))
    for n in back: c.reboot(n)
    time.sleep(2); until(lambda: c.cli("trust-disks", "--yes", "--secrets", c.dir + "/secrets", c.addr[back[0]], c.addr[back[3]])[0] == 0, 90, "trust-disks"); time.sleep(5)
    for n in away: c.reboot(n)
def declare_lost():
    n = rnd.choice(NODES); c.kill(n); until(lambda: c.cli("declare-lost", c.addr[n], "--yes")[0] == 0, 30, "declare-lost")
    if rnd.random() < .5: until(lambda: c.cli("remove", c.addr[n])[0] == 0, 90, "remove")
    c.start(n)
def rebuild_map(): amid("rebuild-map", "src")
def copy_catalog():
    pmap(c.stop, CONTROLS)
    for n in CONTROLS: shutil.rmtree(f"{c.dir}/{n}.old", True); shutil.copytree(f"{c.dir}/{n}", f"{c.dir}/{n}.old"); c.start(n)
def old_catalog():
    pmap(c.kill, CONTROLS); empty = rnd.random() < .4
    for n in CONTROLS: c.wipe(n); empty or shutil.copytree(f"{c.dir}/{n}.old", f"{c.dir}/{n}"); c.reboot(n)
    for k in [k for k in KEYS if KEYS[k]]: del KEYS[k]  # the runbook says that these are lost
    fault(rnd.choice(NODES)); c.check(); until(lambda: "Waiting" not in must("status"), 60, "no Waiting line")
TABLES = {}
def tables():
    for t in rnd.sample(["one", "two", "three"], 2):
        if TABLES.pop(t, None): c.drop(t)
        if rnd.random() < .8: c.create(t); TABLES[t] = [dict(pk=S(uuid.uuid4()))]; c.fill(t, TABLES[t])
def check_tables():
    if (names := set(c.call("ListTables")["TableNames"])) != {"src", *TABLES}: bad.append(("tables", names))
    bad.extend(("table", t) for t in TABLES if c.scan(t) != TABLES[t][PLANT == "table":])
CONTROLS = ["c0", "c1", "c2"]
STEPS = [retire, zones, rotate, power_cut, reboot, control_disk, keys, backup, trust_disks, declare_lost, rebuild_map, copy_catalog, old_catalog, old_catalog, tables, tables]
def run():
    global c, d, NODES, load
    c = Machines(6, 3, 2, zones=3, cflags=["--ceiling", "4000", "--grace", "20s", "--merge-after", "5s"]); NODES = [f"n{i}" for i in range(6)]
    d = Cluster(backups=c.backups, cflags=["--ceiling", "4000"]); load = Load(c); load.start(); steps = [keys, tables] if PLANT else [copy_catalog]
    try:
        while time.time() - T0 < secs and not bad:
            steps = steps or rnd.sample(STEPS, len(STEPS))
            step = steps.pop(); log(step.__name__); step(); c.check(); check_keys(); check_tables()
    except Exception:
        log(c.cli("status")[1], [(n, c.logs(n)[-1500:]) for n in c.argv if c.p[n].poll() is not None]); raise
    bad.extend(load.finish()); log(bad[:5]); return bad
main(run)
