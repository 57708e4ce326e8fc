"""Some tables' global indexes lag for lack of budget, and their writers stop. Another table, whose index keeps up, then takes five items of 300 KB
and a hundred small ones a second, well within its budgets. None may be refused. --control has the lagging indexes project only keys."""
from rig.cluster import *
import collections, random
def index(name, budget, projection="ALL"): return dict(IndexName=name, KeySchema=ks("g"), Projection=dict(ProjectionType=projection), ProvisionedThroughput=tp(5, budget))
def put(c, t, size):
    try: c.once("PutItem", dict(TableName=t, Item=dict(pk=S(uuid.uuid4()), g=S(uuid.uuid4()), v=S("x" * size)))); return "ok"
    except Err as e: return str(e)[:170]
def run():
    c = Cluster(cflags=["--ceiling", "20000"])
    def create(indexes):  # a table that the first node leads
        while True:
            c.create(t := uuid.uuid4().hex, budget=4000, attrs=["g"], tags={"heatsink:partitions": "1", "heatsink:reshape": "off"}, GlobalSecondaryIndexes=indexes)
            if c.call("Heatsink.DescribePartitions", TableName=t)["Partitions"][0]["Leader"] == c.addr["n0"]: return t
    bystander = create([index("index", 4000)])
    for _ in range(3):
        t = create([index(f"index{i}", 5, "KEYS_ONLY" if CONTROL else "ALL") for i in range(20)])
        for _ in range(16): put(c, t, 390000); time.sleep(.1)
    time.sleep(25); answers, end = collections.Counter(), time.time() + 20
    def write(size, gap):
        while time.time() < end: answers[size, put(c, bystander, size)] += 1; time.sleep(random.uniform(.5, 1.5) * gap)
    pmap(lambda x: write(*x), [(300000, .2), (10, .01)]); log(dict(answers)); return any(a != "ok" for _, a in answers)
main(run)
