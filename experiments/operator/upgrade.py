"""upgrade.py HOW: from 0.2 ($HEATSINK_OLD), under recorded load with splits and merges. HOW is stop, kill, reboot, lagging or rolling.
Then an index is added, and each node is stopped in turn, so that other replicas answer."""
from hs import *
from load import Load
import random
def run():
    how = sys.argv[1]; c = Cluster(4, 3, 2, bin=os.environ["HEATSINK_OLD"], cflags=["--ceiling", "4000"], rflags=[]); load = Load(c, old=True)
    c.create("ttl", budget=0); c.call("UpdateTimeToLive", TableName="ttl", TimeToLiveSpecification=dict(AttributeName="t", Enabled=True))
    now = int(time.time()); items = [dict(pk=S(i), t=N([now + 9999, 5, now * 1000, now + i % 20][i % 4])) for i in range(400)]; c.fill("ttl", items)
    load.start(); time.sleep(4)
    if how == "lagging": c.kill("n0")
    time.sleep(3 + random.random()); c.bin = BIN
    for r in c.routers: c.argv[r].append("--private-network")
    if how != "rolling": pmap(c.kill if how == "kill" else c.stop, list(c.argv))
    if how == "reboot": shutil.rmtree(c.marks); os.mkdir(c.marks)
    for n in random.sample(list(c.argv), len(c.argv)):
        if how == "rolling": time.sleep(1.5); c.stop(n)
        c.start(n)
    try: c.check()
    except TimeoutError: log(c.cli("status")[1], [(n, c.logs(n)[-900:]) for n in c.argv if c.p[n].poll() is not None]); return True
    c.call("UpdateTable", TableName="src", AttributeDefinitions=[dict(AttributeName="g", AttributeType="S")],
           GlobalSecondaryIndexUpdates=[dict(Create=dict(IndexName="byg", KeySchema=ks("g"), Projection=dict(ProjectionType="KEYS_ONLY"), ProvisionedThroughput=tp(3000)))])
    c.active("src"); bad = load.finish(); load.old = False
    for n in ("n1", "n2", "n3"): c.stop(n); t = time.monotonic(); bad += load.check_table(c, "src", t, t); c.start(n); c.check()
    if canon(c.scan("ttl")) != canon(x for i, x in enumerate(items) if i % 4 < 3): bad.append("the wrong items have expired")
    log(how, bad[:5]); return bad
main(run)
