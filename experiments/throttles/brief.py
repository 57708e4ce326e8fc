#!/usr/bin/env python3
"""brief.py runs.jsonl [PATTERN]: a short line for each run. Counts are a second, in the surge, at the node with most unserved hot writes."""
import json, re, sys
runs = [r for r in map(json.loads, open(sys.argv[1])) if re.search(sys.argv[2] if sys.argv[2:] else "", r["label"])]
at = lambda what, period="surge": lambda r: r["facts"].get(f"{period} {r['hottest']} {what}", 0)
of = lambda name: lambda r: r.get(name, 0)
columns = {"calm": at("rx", "calm"), "rx": at("rx"), "all": lambda r: sum(v for k, v in r["facts"].items() if re.fullmatch("surge .* rx", k)),
    "inq": at("in_inquiry"), "IDs": at("inquired"), "ping": at("in_ping"), "hot": at("in_hot"), "peer": at("in_peer"), "tied": at("tied"), "served": of("hot_served"),
    "c99": of("calm_p99"), "p50": of("surge_p50"), "p99": of("surge_p99"), "refus": of("whole_refused"),
    "thr": of("throttles"), "wait": of("throttle_p50"), "503": of("hot_503"), "last": of("hot_last_503"), "wrong": of("wrong")}
print("label routers seed", *columns)
for r in sorted(runs, key=lambda r: (r["routers"], r["label"], r["seed"])):
    print(r["label"], r["routers"], r["seed"], *(f"{x:.0f}" if x >= 30 or x == 0 else f"{x:.1f}" for x in (f(r) for f in columns.values())))
