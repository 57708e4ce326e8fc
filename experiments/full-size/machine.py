#!/usr/bin/env python3
"""One machine's part in a run of `heatsink bench fleet`. Start it on every machine at about the same time.

Machines 0 to 2 run control, the next --storage run nodes, and the next --front run routers, each with a load generator.
With --clients, the generators have that many machines of their own, which come last.
They go through the same steps together, and each leaves what it measured in --out, for report.py.
"""
import argparse, json, os, random, re, signal, socket, subprocess, tarfile, tempfile, threading, time, urllib.request

p = argparse.ArgumentParser(description=__doc__)
p.add_argument("--machine", type=int, required=True)
p.add_argument("--hosts", required=True, help="the machines' names, with %%d for the number")
p.add_argument("--storage", type=int, required=True)
p.add_argument("--front", type=int, required=True)
p.add_argument("--clients", type=int, default=0)
p.add_argument("--nodes-each", type=int, default=4)
p.add_argument("--routers-each", type=int, default=2)
p.add_argument("--heatsink", required=True, help="the build to measure")
p.add_argument("--bench", required=True, help="a build with ../cells/full-size.patch")
p.add_argument("--secrets", required=True)
p.add_argument("--data", required=True)
p.add_argument("--out", required=True)
p.add_argument("--name", default="run")
p.add_argument("--share", type=float, default=1, help="of production's tables and budget")
p.add_argument("--load", type=float, default=1, help="of that share's requests")
p.add_argument("--faults", nargs="?", const="machine,routers,zone", default="", help="lose a machine, restart the routers and lose a zone, or only some of those")
p.add_argument("--introduce", action="store_true", help="read from every table first, in place of restarting all routers at once")
p.add_argument("--starve", type=int, default=0, help="withhold most of the CPU of this many routers' machines")
p.add_argument("--ignore-readyz", action="store_true", help="keep each generator on its router, though that stands aside")
p.add_argument("--sdk-ids", action="store_true", help="give writes only the IDs that an SDK sends by itself")
p.add_argument("--retries", type=int, default=9, help="of a hot key's client")
p.add_argument("--overload", type=float, default=2, help="the tournament's traffic, over its table's budget")
a = p.parse_args()

WARM_UP, CALM, SURGE = 24, 15, 15
FAULTS, LENGTH = {}, SURGE  # seconds into the surge
for fault, lasts in {"machine": 10, "routers": 30, "zone": 20}.items():
    if fault in a.faults.split(","):
        FAULTS[fault], LENGTH = LENGTH, LENGTH + lasts
PORT = 7900
GAUGES = "ready|node_slow|node_(?:tolerated_)?lateness_seconds|router_(?:lateness_seconds|lag_seconds|lossy_links_ratio|queued_requests|answers_waiting)"

host = lambda machine: socket.gethostbyname(a.hosts % machine)
firsts = {"control": 0, "storage": 3, "front": 3 + a.storage, "client": 3 + a.storage + a.front}
machines = firsts["client"] + a.clients
role = [role for role, first in firsts.items() if first <= a.machine][-1]
rank = a.machine - firsts[role]
me, control = host(a.machine), ",".join(f"{host(m)}:7000" for m in range(3))
routers = [f"{host(3 + a.storage + m)}:{8000 + 10 * i}" for m in range(a.front) for i in range(a.routers_each)]
# The routers that this machine's generators send to.
generators = list(range(rank, len(routers), a.clients) if role == "client" else range(rank * a.routers_each, (rank + 1) * a.routers_each) if role == "front" and not a.clients else [])
metrics_of = lambda router: router[:-1] + "9"
local = me.startswith("127.")  # a rehearsal, with an address of loopback for each machine
listen, private = (me, me) if local else ("0.0.0.0", "127.0.0.1")
work = os.path.join(a.data, a.name)
kept = os.path.join(work, "kept")
os.makedirs(kept)
marks = tempfile.mkdtemp(dir="/dev/shm")  # an earlier run's would show these disks to be old
key = json.load(open(os.path.join(a.secrets, "cluster.json")))
env = dict(os.environ, HEATSINK_ACCESS_KEY=key["access_key"], HEATSINK_SECRET_KEY=key["secret_key"], RIG_SECRETS=a.secrets, RIG_CONTROL=control)
seen = {"machine": a.machine, "role": role, "cores": os.cpu_count(), "steps": {}, "took": {}, "seconds": [], "round_trips": [], "gauges": []}


def beside(f, *args):
    t = threading.Thread(target=f, args=args, daemon=True)
    t.start()
    return t


def at(when, f, *args):
    return beside(lambda: (time.sleep(max(0, when - time.time())), f(*args)))


def get(port, path, timeout=2):
    try:
        return urllib.request.urlopen(f"http://{private}:{port}{path}", timeout=timeout).read()
    except OSError:
        return None


# Every machine echoes datagrams, which shows a bare round trip under the load. Machine 0 also says when each step begins.
def echo():
    s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    s.bind((listen, PORT))
    arrived, begins = {}, {}
    while True:
        packet, sender = s.recvfrom(100)
        if packet.startswith(b"ready "):
            _, step, machine = packet.split()
            times = arrived.setdefault(step, {})
            times.setdefault(machine, time.time())
            if step not in begins and (len(times) == machines or len(times) >= 0.97 * machines and time.time() > max(times.values()) + 10):
                begins[step] = time.time() + 1
            packet = b"%f" % begins.get(step, 0)
        s.sendto(packet, sender)


def ask(to, packet, timeout):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as s:
        s.settimeout(timeout)
        try:
            s.sendto(packet, (to, PORT))
            return s.recv(100)
        except OSError:
            return None


def together(step):
    deadline = time.time() + 150
    while not (begins := float(ask(host(0), b"ready %s %d" % (step.encode(), a.machine), 0.5) or 0)):
        if time.time() > deadline:
            raise SystemExit(f"the others never reached {step}")
        time.sleep(0.3)
    time.sleep(max(0, begins - time.time()))
    seen["steps"][step] = begins
    return begins


def took(step):
    seen["took"].setdefault(step, []).append(round(time.time() - seen["steps"][step], 2))


def probe():
    while True:
        to, began = random.randrange(3, 3 + a.storage), time.time()
        ask(host(to), b"ping", 1)
        seen["round_trips"].append((round(began, 1), to, round(1000 * (time.time() - began), 2)))
        time.sleep(0.1)


def tcp():
    lines = [line.split() for name in ("snmp", "netstat") for line in open("/proc/net/" + name) if line.startswith("Tcp")]
    counts = dict(zip(lines[0] + lines[2], lines[1] + lines[3]))
    return {name: int(counts[name]) for name in ("OutSegs", "TCPOrigDataSent", "RetransSegs", "DelayedACKs")}


def sample():
    while True:
        programs = {}
        for pid in filter(str.isdigit, os.listdir("/proc")):
            try:
                name, fields = re.match(r"\d+ \((.*)\) (.*)", open(f"/proc/{pid}/stat").read(), re.S).groups()
            except (OSError, AttributeError):
                continue
            fields = fields.split()
            if int(fields[11]) + int(fields[12]) > 20:
                ticks = programs.setdefault(re.split(r"[/:-]", name)[0], [0, 0, 0])
                for i, field in enumerate((11, 12, 21)):  # user, system, resident pages
                    ticks[i] += int(fields[field])
        stat = open("/proc/stat").read()
        links = {line.split(":")[0].strip(): [int(line.split(":")[1].split()[i]) for i in (0, 1, 8, 9)] for line in open("/proc/net/dev").readlines()[2:]}
        disks = {f[2]: [int(f[7]), int(f[9]), int(f[12])] for f in map(str.split, open("/proc/diskstats")) if int(f[7])}
        seen["seconds"].append({"at": round(time.time(), 2), "cpu": [int(n) for n in stat.split()[1:9]], "tcp": tcp(), "switches": int(re.search(r"ctxt (\d+)", stat)[1]),
                                "programs": programs, "links": links, "disks": disks})
        time.sleep(1 - time.time() % 1)


class Member:
    def __init__(self, kind, port, *flags):
        self.name, self.address, self.metrics = f"{kind}-{port}", f"{me}:{port}", port + 9
        self.command = [a.heatsink, kind, "--secrets", a.secrets, "--control", control, "--listen", f"{listen}:{port}", "--advertise", self.address,
                        "--metrics", f"{listen}:{self.metrics}", "--pprof", *flags]
        self.procs = os.cpu_count() if kind == "control" else max(1, os.cpu_count() // (a.routers_each if kind == "router" else a.nodes_each // 2 or 1))
        if kind != "router":
            self.command += ["--dir", os.path.join(work, self.name), "--mark-dir", marks]

    def start(self):
        log = open(os.path.join(work, self.name + ".log"), "a")
        self.process = subprocess.Popen(self.command, stdout=log, stderr=log, env=dict(os.environ, GOMAXPROCS=str(self.procs)))

    def ready(self, step):
        deadline = time.time() + 60
        while get(self.metrics, "/readyz") is None and time.time() < deadline:
            time.sleep(0.1)
        took(step)

    def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait()

    def freeze(self):
        self.process.send_signal(signal.SIGSTOP)
        seen.setdefault("frozen", time.time())

    def keep(self, what, path):
        open(os.path.join(kept, f"{self.name}.{what}"), "wb").write(get(self.metrics, path, 15) or b"")

    def watch(self, since, until):
        for when in range(since + 2, until, 5):
            time.sleep(max(0, when + random.random() - time.time()))
            text = (get(self.metrics, "/metrics") or b"").decode()
            seen["gauges"].append((when, self.name, {name: round(float(value), 3) for name, value in re.findall(rf"^heatsink_({GAUGES}) (\S+)$", text, re.M)}))

    def restart(self):
        began = time.time()
        self.stop(signal.SIGTERM)
        self.start()
        while get(self.metrics, "/readyz") is None and time.time() < began + 40:
            time.sleep(0.1)
        seen["took"].setdefault("rolling", []).append(round(time.time() - began, 2))


members = {
    "control": lambda: [Member("control", 7000, "--ceiling", "10000", "--grace", "10m")],
    "storage": lambda: [Member("node", 7100 + 10 * i, "--zone", "abc"[rank % 3], "--shards", "2", "--cache", "1024") for i in range(a.nodes_each)],
    "front": lambda: [Member("router", 8000 + 10 * i) for i in range(a.routers_each)],
    "client": list,
}[role]()


def each(f, things):
    for t in [beside(f, thing) for thing in things]:
        t.join()


def bench(n, step, *flags, **more):
    spares = [routers[(n + 1 + k * (len(routers) // 7 or 1) + k) % len(routers)] for k in range(6)]
    size = {"tables": 30000 * a.share, "total-partitions": 100000 * a.share, "rate": 1400000 * a.share * a.load, "budget": 160000 * a.share * a.load}
    with open(os.path.join(work, f"bench-{n}.log"), "a") as log:
        subprocess.run([a.bench, "bench", "fleet", *(f"--{k}={round(v)}" for k, v in size.items()), "--ceiling=10000", f"--overload={a.overload}", "--endpoints", routers[n],
                        "--spares", ",".join(spares), *["--readyz", ",".join(map(metrics_of, [routers[n], *spares]))] * (step == "play" and not a.ignore_readyz),
                        f"--machines={len(routers)}", f"--machine={n}", *flags], stdout=log, stderr=log, env=dict(env, GOMAXPROCS="2", **more))
    took(step)


def lose_if_hottest(table):
    hottest = "player-12000000"  # the first key beyond the players'
    found = subprocess.run([a.heatsink, "locate", table, hottest, "--json", "--endpoints", routers[rank % len(routers)]], capture_output=True, text=True, env=env)
    if re.search(rf'"Leader":\s*"{re.escape(me)}:', found.stdout):
        at(surge + FAULTS["machine"], lambda: [m.freeze() for m in members])
        if "zone" in FAULTS and rank % 3 != 2:  # or its partitions would lose their majorities with the zone
            at(surge + FAULTS["machine"] + 10, lambda: [m.process.send_signal(signal.SIGCONT) for m in members])


def starve(until):
    """Takes about 80% of each core, in slices that nothing can interrupt, as the worst hosts do."""
    for cpu in range(os.cpu_count()):
        subprocess.Popen(["taskset", "-c", str(cpu), "chrt", "--fifo", "1", "python3", "-c", f"""
import random, time
while time.time() < {until}:
    end = time.time() + random.expovariate(1 / 0.040)
    while time.time() < end: pass
    time.sleep(random.expovariate(1 / 0.010))"""])


def base36(n):
    return (base36(n // 36) if n >= 36 else "") + "0123456789abcdefghijklmnopqrstuvwxyz"[n % 36]


try:
    beside(echo), beside(sample)
    together("start")
    if role == "front":
        beside(probe)
    for m in members:
        m.start()
    if a.machine == 0:
        subprocess.run([a.heatsink, "found", "--secrets", a.secrets, "--control", control, "--nodes", str(a.storage * a.nodes_each)], timeout=60)
    each(lambda m: m.ready("start"), members)

    together("create")
    each(lambda n: bench(n, "create", "--create"), generators)

    together("maps")
    if a.introduce:
        each(lambda n: bench(n, "maps", "--create", RIG_INTRODUCE="1"), generators)
    elif role == "front":
        each(lambda m: (m.stop(), m.start(), m.ready("maps")), members)

    start = int(together("play")) + 10
    surge = start + WARM_UP + CALM
    seen["periods"] = {"calm": start + WARM_UP, "surge": surge, **{name: surge + s for name, s in FAULTS.items()}, "end": surge + LENGTH}
    for m in members if role != "control" else []:
        beside(m.watch, start + WARM_UP, surge + LENGTH)
    for m in members if role == "storage" and a.storage < 30 else members[:1] if role == "control" or rank % 12 == 0 else []:
        for name, when in seen["periods"].items():
            at(when - 1, m.keep, name + ".metrics", "/metrics")
        for name in ("calm", "surge"):
            at(seen["periods"][name] + 5, m.keep, name + ".cpu", "/debug/pprof/profile?seconds=8")
    if "machine" in FAULTS and role == "storage":
        at(surge + FAULTS["machine"] - 4 + 2 * random.random(), lose_if_hottest, f"bench-{base36(start)}-1-tournament")
    if "zone" in FAULTS and role == "storage" and rank % 3 == 2:
        at(surge + FAULTS["zone"], lambda: [m.freeze() for m in members])
    if "routers" in FAULTS and role == "front":
        for i, m in enumerate(members):
            at(surge + FAULTS["routers"] + 2.5 * ((rank + 5 * i) % 10), m.restart)
    if role == "front" and rank < a.starve:
        at(start + WARM_UP - 10, starve, surge + LENGTH)
    each(lambda n: bench(n, "play", f"--retries={a.retries}", *["--sdk-ids"] * a.sdk_ids, f"--warm-up={WARM_UP}s", f"--calm={CALM}s", f"--surge={LENGTH}s", f"--start-at={start}",
                         *(f"--event={name}={s}s" for name, s in FAULTS.items()), "--record", os.path.join(kept, f"{n}.rec")), generators)
    time.sleep(max(0, surge + LENGTH - time.time()))
    together("end")
finally:
    for m in members:
        if hasattr(m, "process"):
            m.stop()
    for name in os.listdir(work):
        if name.endswith(".log"):
            lines = open(os.path.join(work, name), errors="replace").readlines()
            traces = [line for line in lines if "kept waiting" in line or "fitness to lead" in line]
            notable = [line for line in lines if "INFO" not in line and "kept waiting" not in line and "fitness to lead" not in line]
            open(os.path.join(kept, name), "w").writelines(lines[:3000] + notable[-1000:] if role == "control" else notable[:150] + notable[150:][-100:] + traces)
    json.dump(seen, open(os.path.join(kept, "seen.json"), "w"))
    with tarfile.open(os.path.join(a.out, f"{a.name}.tar.xz"), "w:xz", preset=3) as archive:
        archive.add(kept, str(a.machine))
    print(seen["took"])
