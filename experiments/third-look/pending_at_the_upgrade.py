"""Changes of each kind are asked for at level 3 while their tables have no majority. The upgrade is finished, and the catalog goes back to an old copy. All that were acknowledged must stay.
--empty-catalog empties it instead. --unfinished leaves the upgrade unfinished, which is documented to lose them."""
from look import *
import itertools


def run():
    c = at_level_3(7, 1, 1)
    names = [f"table{i}" for i in range(70)]
    pmap(lambda t: c.create(t, budget=20, tags={"heatsink:partitions": "1"}), names)
    c.check()
    hosts = {t: c.parts(t)[0]["Replicas"] for t in names}
    on = lambda pair: [t for t in names if all(c.addr[n] in hosts[t] for n in pair)]
    pair = max(itertools.combinations(c.named("n"), 2), key=lambda pair: len(on(pair)))
    arns = {t: c.desc(t)["TableArn"] for t in names}
    index = dict(GlobalSecondaryIndexUpdates=[dict(Create=gsi("byGuild", "guild", budget=10))], AttributeDefinitions=[dict(AttributeName="guild", AttributeType="S")])
    kinds = dict(
        budget=(lambda t: c.call("UpdateTable", TableName=t, ProvisionedThroughput=tp(10)), lambda t: c.desc(t)["ProvisionedThroughput"]["ReadCapacityUnits"] == 10),
        tag=(lambda t: c.call("TagResource", ResourceArn=arns[t], Tags=[dict(Key="team", Value="red")]), lambda t: "red" in outcome(c, "ListTagsOfResource", ResourceArn=arns[t])),
        protection=(lambda t: c.call("UpdateTable", TableName=t, DeletionProtectionEnabled=True), lambda t: c.desc(t).get("DeletionProtectionEnabled")),
        expiry=(lambda t: c.call("UpdateTimeToLive", TableName=t, TimeToLiveSpecification=dict(AttributeName="t", Enabled=True)), lambda t: "ENABL" in outcome(c, "DescribeTimeToLive", TableName=t)),
        index=(lambda t: c.call("UpdateTable", TableName=t, **index), lambda t: c.desc(t).get("GlobalSecondaryIndexes")),
        deletion=(lambda t: c.call("DeleteTable", TableName=t), lambda t: "NotFound" in outcome(c, "DescribeTable", TableName=t)),
        event=(lambda t: c.call("Heatsink.PrepareTable", _t=0, TableName=t, KeyPrefixes=["cup"], From=time.time() + 900, Until=time.time() + 999), lambda t: "cup" in c.cli("prepare", t)[1]))
    table = dict(zip(kinds, on(pair)))
    assert len(table) == len(kinds)
    c.stop("c0")
    shutil.copytree(c.dir + "/c0", c.dir + "/copy")
    c.start("c0")
    c.check()
    for n in pair:  # an upgrade can't be finished with a node down
        c.cut(n, *[other for other in c.named("n") if other != n])
    time.sleep(3)
    call, c.call = c.call, lambda op, **body: call(op, **{**body, "_t": 0})

    def acknowledged(kind):
        try:
            return kinds[kind][0](table[kind]) is not None
        except Err as e:
            log(kind, e)

    kinds = {kind: kinds[kind] for kind, yes in zip(kinds, pmap(acknowledged, kinds)) if yes}
    c.call = call
    assert kinds
    log({kind: c.desc(t)["TableStatus"] for kind, t in table.items()})
    if not has("unfinished"):
        log(c.insist("upgrade", "--finish", t=30))
    pmap(c.kill, c.named("cn"))  # or an order could wait in a node's memory
    c.mend()
    c.wipe("c0")
    has("empty-catalog") or os.rename(c.dir + "/copy", c.dir + "/c0")
    for n in c.named("n"):
        c.start(n)
    c.reboot("c0")
    c.check()
    time.sleep(8)
    kept = {kind: bool(check(table[kind])) for kind, (_, check) in kinds.items()}
    log(kept, [outcome(c, "DescribeTable", TableName=t).split('"TableStatus": ')[-1][:12] for t in table.values()])
    return not all(kept.values())


main(run)
