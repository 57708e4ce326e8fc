"""import --from is interrupted as it sets budgets and indexes, the source is used again, and the command is then repeated.
It must not call a stale copy verified. --control interrupts it one step earlier."""
from rig.cluster import *
import glob
def run():
    a, b = (Cluster(cflags=["--ceiling", "20000"]) for _ in "ab")
    a.create("players", budget=2000, attrs=["g"], GlobalSecondaryIndexes=[dict(IndexName="byg", KeySchema=ks("g"), Projection=dict(ProjectionType="ALL"), ProvisionedThroughput=tp(2000))])
    item = lambda i, v: dict(pk=S(i), g=S(i), v=S(v * 900)); a.fill("players", [item(i, "a") for i in range(3000)])
    p = b.spawn("import", "--from", a.addr["r0"])
    while not any(json.load(open(f))["Items" if CONTROL else "Verified"] for f in glob.glob(b.dir + "/import-progress/*.json")):
        assert p.poll() is None; time.sleep(.005)
    p.send_signal(signal.SIGINT); log("first run:", p.communicate()[0].strip().split("\n")[-1]); assert p.returncode
    a.fill("players", [item(i, "b") for i in range(2900, 3200)])
    rc, out = b.cli("import", "--from", a.addr["r0"]); log("second run:", rc, out)
    lacking = len(set(canon(a.scan("players"))) - set(canon(b.scan("players")))); log(lacking, "of the source's items are missing or old in the copy")
    return rc == 0 and lacking > 0
main(run)
