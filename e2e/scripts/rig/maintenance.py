"""The operators' cluster of real processes, and its client."""
import os, sys
from rig.cluster import *
OLD = os.environ.get("HEATSINK_OLD")
def outcome(c, op, **body):
    try: return "200 " + json.dumps(c.call(op, **body), sort_keys=True)
    except Err as e: return str(e)
def roll(c, bin, names=None):
    for n in names or list(c.argv): c.stop(n); c.start(n, bin); c.ready(n)
def gsi(name, *key, budget=1000, projection="ALL"):
    return dict(IndexName=name, KeySchema=ks(*key), Projection=dict(ProjectionType=projection), **(dict(ProvisionedThroughput=tp(budget)) if budget else {}))
def dead(c): return [(n, c.logs(n)[-1500:]) for n in c.argv if c.p[n].poll() is not None]
def queue_ahead(c):
    """Tables that keep a set busy for some seconds, at a --backup-rate of 1, before it comes to any other."""
    names = [f"aa{i}" for i in range(110)]
    pmap(lambda t: c.create(t, budget=2000), names); pmap(lambda t: c.fill(t, [dict(pk=S(0), v=S("x" * 300000))]), names)
def set_ended(c, id): return (s := c.call("Heatsink.DescribeBackupSet", SetId=id)["Set"]["Status"]) != "CREATING" and s
