"""Replaces one node at a time, each a zone, with one at another address, and goes on once /replicatedz passes on every running node.
All flags have their defaults. --control waits for `status --check` instead."""
from hs import *
def run():
    c = Cluster(3, zones=3); c.create("players", budget=400); items = [dict(pk=S(i)) for i in range(100)]; c.fill("players", items); c.check()
    until(lambda: all(c.get(f"n{j}", "/replicatedz")[0] == 200 for j in range(3)))
    for i in (0, 1):
        c.stop(f"n{i}"); shutil.rmtree(f"{c.dir}/n{i}"); c.node(i + 3); c.start(f"n{i + 3}"); log(f"n{i + 3} has taken the place of n{i}")
        try: c.check() if CONTROL else until(lambda: all(c.get(f"n{j}", "/replicatedz")[0] == 200 for j in range(i + 1, i + 4)), 90)
        except TimeoutError:
            if i == 0: raise
        else: log("the check passes;", c.call("Heatsink.DescribeCluster")["UnhealthyPartitions"], "partitions are unhealthy")
    try: return canon(c.scan("players", _t=60)) != canon(items)
    except Err as e: log("a minute later:", e, c.cli("status")[1].split("\n")[0]); assert e.status == 503; return True
main(run)
