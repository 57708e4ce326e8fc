#!/usr/bin/env python3
"""report.py WITHIN FILES... lists the checks whose closest value varies between runs, and lies within so many deviations of failing.

Each file is what one run of an instrumented test binary wrote to $MARGINS. Run it from the root of the source."""
import collections, statistics, sys

runs = collections.defaultdict(list)
for path in sys.argv[2:]:
    closest = {site: float(low) - float(high) for site, low, high in (line.split() for line in open(path))}
    for site, margin in closest.items():
        runs[site].append(margin)
varying = [(statistics.mean(m) / statistics.stdev(m), site, m) for site, m in runs.items() if len(set(m)) > 1]
print(len(runs), "checks were reached, and", len(varying), "vary")
for deviations, site, m in sorted(varying):
    if abs(deviations) < float(sys.argv[1]):
        path, line, column = site.split(":")
        text = open(path).read().split("\n")[int(line) - 1]
        text = text[:int(column) - 1] + "»" + text[int(column) - 1:]
        print(f"{deviations:5.1f} {len(m)} runs, {min(m):.3g} to {max(m):.3g}  {path}:{line}  {text.strip()[:150]}")
