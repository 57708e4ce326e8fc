#!/usr/bin/env python3
"""Adds up runs' verdicts as a table: tally.py OUT/*/verdicts.txt"""
import collections
import re
import sys

titles, checks, breaches, where = {}, collections.Counter(), collections.Counter(), collections.defaultdict(list)
for path in sys.argv[1:]:
    with open(path) as file:
        text = file.read()
    for number, title, broken, count in re.findall(r"^P(\d+) +(.*?) +(?:not exercised|(?:held in|BROKEN (\d+) of) (\d+))", text, re.M):
        titles[int(number)] = title
        checks[int(number)] += int(count or 0)
        if broken:
            breaches[int(number)] += int(broken)
            where[int(number)].append(f"`{text.split(',')[0]}`")

print("| | promise | verdict | broken in |\n|---|---|---|---|")
for n, title in sorted(titles.items()):
    verdict = f"**broken**, {breaches[n]:,} of {checks[n]:,}" if breaches[n] else f"held in {checks[n]:,}" if checks[n] else "not exercised"
    print(f"| P{n} | {title} | {verdict} | {', '.join(dict.fromkeys(where[n]))} |")
