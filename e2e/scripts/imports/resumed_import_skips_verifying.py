"""import --from is interrupted in its last step, after verifying, the source is used again, and the command is then repeated.
It must not call a stale copy verified. --control interrupts it as it verifies."""
from rig.holder import *
def run():
    a, b = (Cluster(cflags=["--ceiling", "20000"]) for _ in "ab")
    a.create("players", budget=2000, attrs=["g"], GlobalSecondaryIndexes=[dict(IndexName="byg", KeySchema=ks("g"), Projection=dict(ProjectionType="ALL"), ProvisionedThroughput=tp(2000))])
    item = lambda i, v: dict(pk=S(i), g=S(i), v=S(v * 900)); a.fill("players", [item(i, "a") for i in range(3000)])
    a.call("UpdateTimeToLive", TableName="players", TimeToLiveSpecification=dict(AttributeName="ends", Enabled=True))
    Holder(b, "Scan" if CONTROL else "UpdateTimeToLive").interrupt("import", "--from", a.addr["r0"])
    a.fill("players", [item(i, "b") for i in range(2900, 3200)])
    rc, out = b.cli("import", "--from", a.addr["r0"]); log("second run:", rc, out)
    lacking = len(set(canon(a.scan("players"))) - set(canon(b.scan("players")))); log(lacking, "of the source's items are missing or old in the copy")
    assert lacking > 0
    return rc == 0 or "differ from the source's" not in out
main(run)
