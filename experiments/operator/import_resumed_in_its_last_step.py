"""import --from is killed again and again in its last step, and nothing else is written. It must end with the source's items and settings.
--plant=loss deletes an item at the end."""
from hs import *
import glob, random
def run():
    a, b = (Cluster(cflags=["--ceiling", "20000"]) for _ in "ab")
    indexes = [dict(IndexName=n, KeySchema=ks("g"), Projection=dict(ProjectionType="ALL"), ProvisionedThroughput=tp(1500)) for n in ("one", "two")]
    a.create("players", budget=2000, attrs=["g"], GlobalSecondaryIndexes=indexes, tags={"team": "x"}, DeletionProtectionEnabled=True)
    a.call("UpdateTimeToLive", TableName="players", TimeToLiveSpecification=dict(AttributeName="ttl", Enabled=True))
    a.fill("players", [dict(pk=S(i), g=S(i), v=S("a" * 900)) for i in range(2000)] + [dict(pk=S(f"e{i}"), ttl=N(int(time.time()) + i // 4)) for i in range(200)])
    start = lambda: b.spawn("import", "--from", a.addr["r0"]); p = start()
    until(lambda: any(json.load(open(f))["Verified"] for f in glob.glob(b.dir + "/import-progress/*.json")))
    for kills in range(8):
        if p.poll() is not None: break
        p.kill(); p.wait(); p = start(); time.sleep(random.uniform(.2, 1.5))
    out = p.communicate(timeout=120)[0]; log(kills, "kills;", p.returncode, out.strip().split("\n")[-1]); assert kills
    if PLANT: b.call("DeleteItem", TableName="players", Key=dict(pk=S(0)))
    def settings(c):
        d = c.desc("players"); budgets = {x.get("IndexName"): [x["ProvisionedThroughput"][k] for k in tp(1)] for x in [d] + d.get("GlobalSecondaryIndexes", [])}
        return budgets, d["DeletionProtectionEnabled"], c.call("ListTagsOfResource", ResourceArn=d["TableArn"]), c.call("DescribeTimeToLive", TableName="players")
    items = lambda c: canon(x for x in c.scan("players") if "ttl" not in x); log(settings(b))
    return p.returncode or settings(a) != settings(b) or items(a) != items(b)
main(run)
