"""Replaces the disks of one zone of three at a time, and goes on once /replicatedz passes on every node. Each zone is away for a
little over the default --grace. --control waits for `status --check` instead; --quick brings each zone back at once."""
from hs import *
def run():
    c = Cluster(6, zones=3, cflags=["--ceiling", "20000"], nflags=["--snapshot-rate", "2"]); nodes = [f"n{i}" for i in range(6)]
    c.create("players", budget=40000, tags={"heatsink:partitions": "8"})
    items = [dict(pk=S(i), v=S(os.urandom(5000).hex())) for i in range(8000)]; c.fill("players", items); c.check()
    for z in (0, 1):
        for n in nodes[z::3]: c.stop(n); shutil.rmtree(f"{c.dir}/{n}")
        if "--quick" not in sys.argv: time.sleep(40)
        log("zone", z, "comes back, with new disks;", c.call("Heatsink.DescribeCluster")["PartitionsInOneZone"], "partitions have a majority in one zone")
        for n in nodes[z::3]: c.start(n)
        try: c.check(200) if CONTROL else until(lambda: all(c.get(n, "/replicatedz")[0] == 200 for n in nodes), 60 if z else 200)
        except TimeoutError:
            if z == 0: raise
            log("\n".join(c.cli("status")[1].split("\n")[:8])); break
        log("the check passes;", c.call("Heatsink.DescribeCluster").get("PartitionsInOneZone"), "partitions have a majority in one zone")
    def lost(item):
        try: return c.call("GetItem", _t=0, TableName="players", Key=dict(pk=item["pk"]), ConsistentRead=True).get("Item") != item
        except Err as e: assert e.status == 503, e; return True
    n = sum(pmap(lost, items[:200], 50)); log(n, "of 200 acknowledged items can't be read, with every process up"); return n
main(run)
