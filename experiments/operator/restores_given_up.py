"""restores_given_up.py SECONDS: backups are made while indexes come and go. Their restores are given up at random moments, or end
while half of the items expire. No process may die, and each index must equal its table."""
from hs import *
import random
def run():
    c = Cluster(4, cflags=["--ceiling", "8000"]); index = lambda n: dict(IndexName=n, KeySchema=ks("g"), Projection=dict(ProjectionType="ALL"), ProvisionedThroughput=tp(8000))
    c.create("src", budget=8000, attrs=["g"], GlobalSecondaryIndexes=[index("one")]); at = int(time.time()) + 25
    items = [dict(pk=S(i), g=S(i % 500), t=N(at + i % 2 * 9999), v=S("v" * 300)) for i in range(4000)]; c.fill("src", items)
    c.call("UpdateTimeToLive", TableName="src", TimeToLiveSpecification=dict(AttributeName="t", Enabled=True)); arns = [c.backup("src")]; c.active("src")
    for change in (dict(Create=index("two")), dict(Delete=dict(IndexName="one"))):
        c.call("UpdateTable", TableName="src", AttributeDefinitions=[dict(AttributeName="g", AttributeType="S")], GlobalSecondaryIndexUpdates=[change]); arns.append(c.backup("src")); c.active("src")
    time.sleep(max(0, at - time.time())); bad, want = [], canon(items[1::2])[PLANT == "loss":]
    def work(t):
        rounds = 0
        while time.time() - T0 < int(sys.argv[1]) and not bad:
            rounds += 1; i = random.randrange(3); c.call("Heatsink.RestoreTableWithSettings", BackupArn=arns[i], TargetTableName=t); time.sleep(random.random())
            if random.random() < .3:
                c.active(t); names = sorted(g["IndexName"] for g in c.desc(t)["GlobalSecondaryIndexes"])
                if names != [["one"], ["one", "two"], ["two"]][i]: bad.append(("indexes", i, names))
                for more in [{}] + [dict(IndexName=n) for n in names]:
                    try: until(lambda: canon(c.scan(t, **more)) == want or time.sleep(2), 60)
                    except TimeoutError: bad.append(("items", i, more, len(c.scan(t, **more))))
            c.drop(t); bad.extend((n, c.logs(n)[-3000:]) for n in c.argv if c.p[n].poll() is not None)
        return rounds
    log(sum(pmap(work, ["copy1", "copy2", "copy3"])), "restores", bad[:3]); return bad
main(run)
