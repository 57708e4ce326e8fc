"""$HEATSINK_OLD is killed in the midst of a drain, a creation, a deletion, a change of budget and the enabling of time to live, and is upgraded. Each must end, and rightly."""
from estate import *
def run():
    c = Site(4, 1, 1, bin=OLD, cflags=["--ceiling", "4000"], nflags=["--snapshot-rate", "1"], rflags=flags(OLD)); now = int(time.time())
    pmap(lambda t: c.create(t, True, 4000, tags={"heatsink:partitions": "6"}), ("big", "gone")); c.fill("gone", bulk(30))
    c.fill("big", [x | dict(t=N(now + (9999 if i % 2 else -9))) for i, x in enumerate(bulk(3000))]); want = [x for x in c.scan("big") if int(x["t"]["N"]) > now]
    c.must("drain", c.addr["n3"]); time.sleep(1 + random.random() * 2)
    pmap(lambda f: f(), [lambda: c.call("UpdateTimeToLive", TableName="big", TimeToLiveSpecification=dict(AttributeName="t", Enabled=True)), lambda: c.call("DeleteTable", TableName="gone"),
        lambda: c.create("fresh", True, tags={"heatsink:partitions": "40"}, wait=False), lambda: c.call("UpdateTable", TableName="big", ProvisionedThroughput=tp(3999))])
    pmap(c.kill, list(c.argv)); c.bin = BIN; c.argv["r0"] += [f for f in flags(BIN) if f not in c.argv["r0"]]
    for n in c.argv: c.start(n, BIN)
    try:
        c.insist("drain", c.addr["n3"], "--wait", t=60); c.stop("n3"); del c.argv["n3"]; c.insist("remove", c.addr["n3"]); c.check(40); pmap(c.active, ("big", "fresh")); c.fill("fresh", bulk(3))
        until(lambda: len(c.scan("big")) <= len(want), 45, "expiry")
    except (TimeoutError, RuntimeError) as err: log(err, c.cli("status")[1], dead(c)); return True
    bad = differs(c, "big", want) + ["tables"] * (c.call("ListTables")["TableNames"] != ["big", "fresh"]) + ["budget"] * (settings(c, "big")["budget"] != [3999] * 2); log(bad); return bad
main(run)
