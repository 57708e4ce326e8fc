"""A copy is rejected for an index that an operator has added to its table. It must say so, and succeed at once when the table has been deleted,
though the old table has that rejection on record (H161). --control adds no index."""
from rig.holder import *


def run():
    a, b = Cluster(), Cluster()
    items = [dict(pk=S(i), guild=S("red") if i != 30 else {"NULL": True}) for i in range(100)]
    a.create("players")
    a.fill("players", items)
    command = "import", "--from", a.addr["r0"], "players"
    Holder(b, "PutItem").interrupt(*command)
    if not CONTROL:
        index = dict(IndexName="by-guild", KeySchema=ks("guild"), Projection=dict(ProjectionType="ALL"), ProvisionedThroughput=tp(500))
        b.call("UpdateTable", TableName="players", AttributeDefinitions=[dict(AttributeName="guild", AttributeType="S")], GlobalSecondaryIndexUpdates=[dict(Create=index)])
        until(lambda: b.desc("players")["GlobalSecondaryIndexes"][0]["IndexStatus"] == "ACTIVE", 60, "the index")
        rc, out = b.cli(*command)
        log(rc, out)
        assert rc and "by-guild" in out and "delete the table" in out
        b.drop("players")
    rc, out = b.cli(*command)
    log(rc, out)
    return rc != 0 or canon(b.scan("players")) != canon(items)


main(run)
