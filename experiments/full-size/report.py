#!/usr/bin/env python3
"""Says where the time went in a run of machine.py: report.py BENCH FOLDER, where FOLDER holds every machine's unpacked archive."""
import collections, concurrent.futures, datetime, glob, json, os, re, statistics, subprocess, sys, tempfile

bench, folder = sys.argv[1:]
machines = sorted((json.load(open(f)) for f in glob.glob(f"{folder}/*/seen.json")), key=lambda m: m["machine"])
begins = machines[0]["periods"]
periods = {name: (when, later) for (name, when), later in zip(begins.items(), list(begins.values())[1:])}


def quantiles(values, *qs):
    values = sorted(values)
    return [round(values[min(len(values) - 1, int(q * len(values)))], 2) if values else "" for q in qs]


def table(title, columns, rows):
    print(f"\n{title}\n\n| " + " | ".join(columns) + " |\n|---|" + "--:|" * (len(columns) - 1))
    for row in rows:
        print("| " + " | ".join(f"{c:.2f}" if isinstance(c, float) and abs(c) < 100 else f"{c:,.0f}" if isinstance(c, float) else str(c) for c in row) + " |")


def use(m, period):
    """A machine's cores by use, and its rates."""
    first, last = (min(m["seconds"], key=lambda s: abs(s["at"] - t)) for t in (period[0] + 2, period[1] - 1))
    span = max(last["at"] - first["at"], 1)
    user, nice, system, idle, disk, irq, softirq, stolen = ((y - x) / 100 / span for x, y in zip(first["cpu"], last["cpu"]))
    u = {"user": user + nice, "system": system, "interrupts": irq + softirq, "idle, on disk": disk, "idle": idle, "withheld": stolen}
    for name, ticks in last["programs"].items():
        u["by " + name] = max(0, sum(ticks[:2]) - sum(first["programs"].get(name, [0, 0])[:2])) / 100 / span
    links = {name: [(y - x) / span for x, y in zip(first["links"][name], counts)] for name, counts in last["links"].items() if name != "lo"}
    busiest = max(links.values(), key=lambda link: link[3], default=[0.0] * 4)
    u["packets in"], u["packets out"], u["MB out"] = busiest[1], busiest[3], busiest[2] / 1e6
    u.update({"TCP " + name: (n - first["tcp"][name]) / span for name, n in last["tcp"].items()})
    u["switches"] = (last["switches"] - first["switches"]) / span
    u["disk busy"] = max([(d[2] - first["disks"].get(name, d)[2]) / 1000 / span for name, d in last["disks"].items()] + [0.0])
    return collections.defaultdict(float, u)


def merged(*records):
    with tempfile.NamedTemporaryFile() as f:
        text = subprocess.run([bench, "bench", "merge", *records, "--json", f.name, "--by-second"], capture_output=True, text=True)
        return text.stdout + text.stderr, json.load(f)


table("Seconds until processes had finished a step", ["step", "half", "90%", "the last"],
      [[f"{step}: {role}", *quantiles(times, 0.5, 0.9, 1)] for step in ("start", "create", "maps", "rolling") for role in ("control", "storage", "front", "client")
       if (times := [t for m in machines if m["role"] == role for t in m["took"].get(step, [])])])
table("A bare round trip, ms", ["period", "p50", "p90", "p99", "longest"],
      [[name, *quantiles([ms for m in machines for at, _, ms in m["round_trips"] if since <= at < until], 0.5, 0.9, 0.99, 1)]
       for name, (since, until) in {"idle": (machines[0]["steps"]["play"] + 4, machines[0]["steps"]["play"] + 9), **periods}.items()])
for role in sorted({m["role"] for m in machines}):
    uses = {name: [use(m, period) for m in machines if m["role"] == role and m.get("frozen", 2e9) > period[1] - 1] for name, period in periods.items()}
    kinds = [k for k in dict.fromkeys(k for us in uses.values() for u in us for k in u) if max(statistics.mean(u[k] for u in us) for us in uses.values()) > 0.02]
    table(f"Cores and rates of a {role} machine: the mean, and the calm's spread", ["", *periods, "calm: least", "90%", "most"],
          [[k, *(statistics.mean(u[k] for u in us) for us in uses.values()), *quantiles([u[k] for u in uses["calm"]], 0, 0.9, 1)] for k in kinds])

for role in ("front", "storage"):
    readings = collections.defaultdict(list)
    for when, _, gauges in (reading for m in machines if m["role"] == role for reading in m.get("gauges", [])):
        for period in (name for name, (since, until) in periods.items() if since <= when < until):
            for name, value in gauges.items():
                readings[name, period].append(value * (1000 if name.endswith("_seconds") else 1))
    table(f"Gauges of every process on a {role} machine, read every 5 s; times in ms", ["gauge", "period", "mean", "10%", "half", "90%", "99%"],
          [[*key, float(statistics.mean(values)), *quantiles(values, 0.1, 0.5, 0.9, 0.99)] for key, values in sorted(readings.items(), key=lambda item: item[0][0])])

storage = [m for m in machines if m["role"] == "storage"]
gains = sorted(([m["machine"], *(use(m, periods[name])[k] for k in ("packets in", "withheld") for name in ("calm", "surge"))] for m in storage), key=lambda row: row[1] - row[2])
table("The storage machines whose packets rose most in the surge, and the median", ["machine", "packets in: calm", "surge", "cores withheld: calm", "surge"], [*gains[:6], gains[len(gains) // 2]])

setbacks = collections.Counter()
for log in glob.glob(f"{folder}/*/router-*.log"):
    for line in (line for line in open(log) if "kept waiting" in line):
        when = datetime.datetime.fromisoformat(line.split()[0].removeprefix("time=")).timestamp()
        period = next((name for name, (since, until) in periods.items() if since <= when - 1 < until), "outside")
        for node, cause, count in re.findall(r"node=(\S*) cause=(\S+) count=(\d+)", line):
            setbacks[period, node, cause] += int(count)
table("Where routers said that ordinary requests were refused or kept waiting: each period's worst", ["period", "node", "cause", "requests"],
      [row for name in periods for row in [[*key, count] for key, count in setbacks.most_common() if key[0] == name][:8]])

records = sorted(glob.glob(f"{folder}/*/*.rec"))
text, _ = merged(*records)
print(f"\n{len(records)} records\n\n{text}")

fronts = [m for m in machines if glob.glob(f"{folder}/{m['machine']}/*.rec")]
with concurrent.futures.ThreadPoolExecutor(4) as pool:
    reports = list(pool.map(lambda m: merged(*glob.glob(f"{folder}/{m['machine']}/*.rec"))[1], fronts))
for name, period in periods.items():
    rows = []
    for m, report in zip(fronts, reports):
        t = next(t["rows"] for t in report["tables"] if t["title"].startswith(name + ","))
        reads = dict(zip(t[0], next(row for row in t if row[0] == "bystanders' reads")))
        number = lambda column: float(reads[column].replace(",", "").replace("–", "").replace("-", "") or "inf")
        u = use(m, period)
        rows.append([m["machine"], number("p50 ms"), number("p99 ms"), number("refused in all"), u["withheld"], u["idle"]])
    rows.sort(key=lambda row: row[2])
    table(f"Bystanders' reads by their generators' machine, {name}: the best, the median, 90%, and the last five", ["machine", "p50 ms", "p99 ms", "refused", "cores withheld", "idle"],
          [rows[0], rows[len(rows) // 2], rows[len(rows) * 9 // 10], *rows[-5:]])
