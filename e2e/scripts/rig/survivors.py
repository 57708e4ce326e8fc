"""Adds a salvage to rig.holder."""
import os, sys
from rig.holder import *

FIXED = {"heatsink:partitions": "1", "heatsink:reshape": "off"}


def bulky(count):
    return [dict(pk=S(i), v=S(os.urandom(5000).hex())) for i in range(count)]


def add_node(c, i):
    c.node(i), c.start(f"n{i}"), c.ready(f"n{i}")


def move(c, part, source, target):
    c.call("Heatsink.MovePartition", TableName="scores", PartitionId=part["Id"], From=c.addr[source], To=c.addr[target])


def split(c, at):
    c.call("Heatsink.SplitPartition", TableName="scores", AtHash=at.ljust(16, "0"))


def gauge(c, node, name):
    return next(float(l.split()[1]) for l in c.get(node, "/metrics")[1].splitlines() if l.startswith(name))


def received(c, node):
    return gauge(c, node, "heatsink_node_snapshot_received_bytes")


def salvage(c, tries=5):
    for _ in range(tries):
        log(said := c.cli("salvage", "--secrets", "secrets", c.addr["n0"], "--accept-loss", "scores", t=40))
        if said[0] == 0:
            log("salvaged on", [n for n in c.named("n") if "has salvaged" in c.logs(n)])
            return True
        time.sleep(2)
    return False


def lacks(c, *groups):
    left = set(canon(c.scan("scores")))
    log("it lacks", counts := [len(set(canon(items)) - left) for items in groups], "items")
    return counts
