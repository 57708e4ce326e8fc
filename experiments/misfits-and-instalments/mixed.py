"""mixed.py OLD...: writes whose keys don't fit, in a cluster of which these members still run HEATSINK_EARLIER. No member may die, nor any answer or item be wrong."""
from rig import *


def run():
    c = Cluster(3, 1, 2, bin=EARLIER)
    index = dict(IndexName="byg", KeySchema=ks("g"), Projection=dict(ProjectionType="ALL"), ProvisionedThroughput=tp(400))
    c.create("players", budget=400, attrs=["g"], GlobalSecondaryIndexes=[index], tags={"heatsink:partitions": "6"})
    for n in [n for n in c.argv if n not in ARGS]:
        c.stop(n), c.start(n, BIN), c.ready(n)
    c.check()
    told, keys = set(), []
    for i in range(60):
        id, router = new_id(), f"r{i % 2}"
        bad = [dict(pk=N(1)), dict(pk=S(id), g=N(1))][i // 2 % 2]
        told |= {("put", put_item(c, "players", bad, own(new_id() if "g" in bad else id), router).kind), ("transaction", transact(c, new_id(), [("players", dict(pk=N(1))), ("players", dict(pk=S("no")))], router).kind)}
        told.add(("mended", put_item(c, "players", dict(pk=S(id), g=S(id)), own(id), router).kind))
        keys.append(id)
    c.call("Heatsink.SplitPartition", TableName="players", AtHash="1000000000000000")
    c.call("Heatsink.MergePartitions", TableName="players", AtHash="1000000000000000")
    c.call("RestoreTableFromBackup", TargetTableName="copy", BackupArn=c.backup("players")), c.active("copy")
    for n in "n0", "n1", "n2":
        c.stop(n), c.start(n), c.ready(n)
    scans = [c.scan("players"), c.scan("players", IndexName="byg"), c.scan("copy")]
    c.drop("players"), c.create("players")
    dead = [n for n in c.argv if c.p[n].poll() is not None]
    log(told, "items:", [len(s) for s in scans], "dead:", dead)
    want = {("put", "ValidationException"), ("transaction", "TransactionCanceledException"), ("mended", "OK")}
    return bool(dead) or told != want or any(sorted(i["pk"]["S"] for i in s) != sorted(keys[bool(PLANT):]) for s in scans)


main(run)
