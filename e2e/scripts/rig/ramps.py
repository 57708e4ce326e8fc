"""Shapes of load. Streams named "player..." and "steady..." are bystanders: together they always fit the limit."""
from dataclasses import dataclass, field
from rig.streams import get, put

T = "game"
CHANGE = 12  # seconds of calm, in which keys earn their baselines
SHAPES = {}


@dataclass
class Shape:
    seconds: int
    streams: list
    budget: int = 400
    tags: dict = field(default_factory=dict)
    cuts: tuple = ()  # pairs of a time and a new budget
    faults: tuple = ()  # pairs of a time and how long a leader is paused; for 0 it is killed


def write(name, keys, rate, kib=1, **more):
    return {**put(name, T, keys, rate, kib * 1024 - 900, **more), "units": kib}


def read(name, keys, rate, **more):
    return {**get(name, T, keys, rate, **more), "units": 1}


def players(rate):
    """Each comes about every 5 s."""
    return write("players", f"p<r{int(5 * rate)}>", rate)


def at_both(name, seconds, streams, **more):
    """Adds a shape for a pooled budget, one node's budget and a ceiling. streams takes the limit."""
    one = {"partitions": 1, "reshape": "off"}
    SHAPES[name + "/budget"] = Shape(seconds, streams(400), 400, {"partitions": 4}, **more)
    SHAPES[name + "/default"] = Shape(seconds, streams(200), 200, **more)
    SHAPES[name + "/ceiling"] = Shape(seconds, streams(500), 3000, one, **more)


for keys in (1, 3, 10, 30, 100, 300, 600):
    for ramp in (0, 2, 6, 20, 60):
        at_both(f"ramp-{keys}keys-{ramp}s", 18 + ramp, lambda n: [
            players(.3 * n), write("hot", f"h<r{keys}>", 1.5 * n, From=8, Ramp=ramp)])
    for kib in (4, 8, 30, 100):
        at_both(f"grow-{keys}keys-{kib}k", 26, lambda n: [
            players(.3 * n), write("small", f"m<r{keys}>", min(15 * keys, .4 * n), Until=CHANGE),
            write("hot", f"m<r{keys}>", min(15 * keys, .4 * n), kib, From=CHANGE)])

# Bystanders that never change fill so many percent of the limit. Then some other keys surge.
for full in (60, 75, 85, 92):
    for keys in (0, 1, 10, 100, 600):
        def surge(n): return [write("hot", f"h<r{keys}>", 1.5 * n, From=CHANGE)] * (keys > 0)
        at_both(f"full{full}-{keys}keys", 28, lambda n: [
            players(.2 * n), write("steady", f"m<r{n // 20}>", (full - 20) * n / 100), *surge(n)])
        at_both(f"even{full}-{keys}keys", 28, lambda n: [
            players(.1 * n), write("steady", f"m<c{n // 20}>", (full - 10) * n / 100, Burst=1), *surge(n)])
        at_both(f"dear{full}-{keys}keys", 28, lambda n: [
            players(.2 * n), write("steady", f"m<r{n // 40}>", (full - 20) * n / 400, 4), *surge(n)])
        at_both(f"ticks{full}-{keys}keys", 28, lambda n: [
            players(.2 * n), write("steady", f"m<c{(full - 20) * n // 400}>", 4, Burst=(full - 20) * n // 400), *surge(n)])

at_both("grow-beside-a-crowd", 30, lambda n: [
    players(.3 * n), write("small", f"m<r{n // 60}>", .25 * n, Until=CHANGE),
    write("grown", f"m<r{n // 60}>", .25 * n, 4, From=CHANGE), write("hot", "h<r200>", 4 * n, From=CHANGE)])

for keys in (3, 10, 30, 100):
    for left in (150, 200):
        SHAPES[f"cut-{keys}keys-to{left}"] = Shape(
            26, [players(100), write("hot", f"m<r{keys}>", min(200, 40 * keys))], 500, {"partitions": 4}, cuts=[(CHANGE, left)])

at_both("steady-beside-a-ramp", 36, lambda n: [
    players(.2 * n), write("steady", "m<r4>", 60), write("hot", "h<r30>", 1.3 * n, From=10, Ramp=20)])
at_both("dear-steady-beside-growth", 26, lambda n: [
    players(.2 * n), write("steady", "m<r3>", 45), write("small", f"g<r{n // 10}>", .3 * n, Until=CHANGE),
    write("hot", f"g<r{n // 10}>", .3 * n, 4, From=CHANGE)])
at_both("few-steady-among-players", 28, lambda n: [
    write("players", "p<u>", .8 * n), write("steady", f"m<r{n // 50}>", .1 * n), write("hot", "h<r10>", n, From=CHANGE)])
for name, pause in (("kill", 0), ("pause", 1.5)):
    at_both(name, 30, lambda n: [players(.2 * n), write("steady", f"m<r{n // 20}>", .55 * n)], faults=[(CHANGE, pause)])
for keys in (30, 100, 300):
    for ramp in (2, 6):
        at_both(f"opening-{keys}keys-{ramp}s", 26, lambda n: [
            players(.2 * n), write("steady", f"m<r{n // 25}>", .4 * n), write("hot", f"h<r{keys}>", 1.4 * n, From=CHANGE, Ramp=ramp)])

at_both("slow-steady", 28, lambda n: [
    players(.2 * n), write("steady", f"m<r{n // 5}>", .4 * n), write("hot", "h<r100>", 1.4 * n, From=CHANGE, Ramp=6)])
at_both("reads", 26, lambda n: [
    read("players", f"p<r{n}>", .2 * n), read("steady", f"m<r{n // 25}>", .4 * n), read("hot", "h<r100>", 1.4 * n, From=CHANGE, Ramp=6)])

# These must fail. In the first, the players alone pass the budget. In the second, the checker is told too high a price.
SHAPES["check-refused-and-slow"] = Shape(12, [write("players", "p<u>", 150, From=7)], 50)
SHAPES["check-over-admitted"] = Shape(12, [{**players(40), "units": 2}], 50)
