"""A copy is stopped once it has added the source's index. The operator deletes that index, and the same command must add it again (D250).
With --budget the operator raises the budgets of the table and of the index instead, and those must stay. --control changes nothing."""
from rig.holder import *


def run():
    a, b = Cluster(), Cluster()
    index = dict(IndexName="by-guild", KeySchema=ks("guild"), Projection=dict(ProjectionType="ALL"), ProvisionedThroughput=tp(300))
    a.create("players", budget=300, attrs=["guild"], GlobalSecondaryIndexes=[index])
    a.call("UpdateTimeToLive", TableName="players", TimeToLiveSpecification=dict(AttributeName="ends", Enabled=True))
    a.fill("players", [dict(pk=S(i), guild=S(i)) for i in range(200)])
    command = "import", "--from", a.addr["r0"], "players"
    Holder(b, "UpdateTimeToLive").interrupt(*command)
    raised = has("budget") and not CONTROL
    if raised:
        b.call("UpdateTable", TableName="players", ProvisionedThroughput=tp(800), GlobalSecondaryIndexUpdates=[dict(Update=dict(IndexName="by-guild", ProvisionedThroughput=tp(800)))])
    elif not CONTROL:
        b.call("UpdateTable", TableName="players", GlobalSecondaryIndexUpdates=[dict(Delete=dict(IndexName="by-guild"))])
    rc, out = b.cli(*command)
    log(rc, out)
    assert rc == 0
    table = b.desc("players")
    budgets = [(x.get("IndexName"), x["ProvisionedThroughput"]["WriteCapacityUnits"]) for x in [table, *table.get("GlobalSecondaryIndexes", [])]]
    log(budgets)
    return budgets != [(name, 800 if raised else 300) for name in (None, "by-guild")]


main(run)
