"""far_index.py SEED: a table's leader is cut off from all nodes of its index under load, while the nodes that pass its batches on, and the index's own, are killed and paused.
The index must come to equal the table while the cut lasts. --plant cuts all of the table's nodes off."""
import borrow; borrow.rig_of("runbooks")
from rig import *
def run():
    dice = random.Random(sys.argv[1]); c = Site(nodes=6); name = {a: n for n, a in c.addr.items()}; held = lambda p: sorted(name[a] for a in p["Replicas"])
    for t in (f"table{i}" for i in range(20)):
        c.create(t, budget=100, attrs=["g"], GlobalSecondaryIndexes=[gsi("by-g", "g", budget=100)])
        ours, theirs = held(c.parts(t)[0]), held(c.call("Heatsink.DescribePartitions", TableName=t, IndexName="by-g")["Partitions"][0])
        if not set(ours) & set(theirs): break
    assert not set(ours) & set(theirs); leader = name[c.parts(t)[0]["Leader"]]; stop, wrote = threading.Event(), {}
    for n in ours if "--plant" in sys.argv else [leader]: c.cut(n, *theirs)
    def write():
        for i in range(10 ** 6):
            if stop.wait(.05): return
            if outcome(c, "PutItem", _t=8, TableName=t, Item=dict(pk=S(i % 30), g=S(i % 30), n=N(i))).startswith("200"): wrote[i % 30] = i
    index = lambda: {i["pk"]["S"]: int(i["n"]["N"]) for i in c.scan(t, IndexName="by-g")}
    def whole():
        want = {i["pk"]["S"]: int(i["n"]["N"]) for i in c.scan(t)}; began = time.time()
        try: until(lambda: index() == want, 20); return "whole after %.1f s" % (time.time() - began)
        except TimeoutError: return None
    for n in dice.sample([n for n in ours + theirs if n != leader], 5):
        stop.clear(); writer = threading.Thread(target=write); writer.start(); time.sleep(3); pause = dice.random() < .5
        c.p[n].send_signal(signal.SIGSTOP) if pause else c.kill(n)
        time.sleep(3); stop.set(); writer.join(); log(n, "of the", "table" if n in ours else "index", "paused:" if pause else "killed:", verdict := whole(), max(wrote.values()), "writes; leader kept:", name.get(c.parts(t)[0]["Leader"]) == leader)
        if not verdict: return True
        c.p[n].send_signal(signal.SIGCONT) if pause else c.start(n)
    return dead(c)
main(run)
