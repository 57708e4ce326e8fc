"""Tries the fixes of D131, D165, H81, H105 and S14 from other sides than their own tests do."""
from rig import *
def answer(f):
    try: f(); return "ok"
    except Err as e: return e.type
def index(name, *keys): return dict(IndexName=name, KeySchema=ks(*keys), Projection=dict(ProjectionType="ALL"))
def types(c):
    c.create("types", budget=0)
    def add(name, **keys):
        c.call("UpdateTable", TableName="types", AttributeDefinitions=[dict(AttributeName=k, AttributeType=t) for k, t in keys.items()], GlobalSecondaryIndexUpdates=[dict(Create=index(name, *keys))]); c.active("types")
    got = [answer(lambda: add(f"index{i}", **keys)) for i, keys in enumerate([dict(a="N"), dict(b="B"), dict(b="B", a="S"), dict(c="S", pk="N"), dict(b="B", a="N")])]
    return got, ["ok", "ok", "ValidationException", "ValidationException", "ok"]
def deletion(c):
    c.create("gone", True); first = c.call("DeleteTable", "delete", TableName="gone"); until(lambda: "gone" not in c.call("ListTables")["TableNames"]); c.create("gone")
    c.kill("c0"); c.start("c0"); c.ready(); return (c.call("DeleteTable", "delete", TableName="gone"), c.desc("gone")["TableStatus"]), (first, "ACTIVE")
def partitions(c):
    many = lambda: c.create("many", budget=0, attrs=["a"], tags={"heatsink:partitions": "500"}, wait=False, GlobalSecondaryIndexes=[index(f"index{i}", "a") for i in range(20)])
    dear = lambda: c.call("RestoreTableFromBackup", BackupArn=c.backup("types"), TargetTableName="dear", OnDemandThroughputOverride=dict(MaxReadRequestUnits=1500000, MaxWriteRequestUnits=1500000))
    raised = lambda: c.call("UpdateTable", TableName="types", OnDemandThroughput=dict(MaxReadRequestUnits=1500000, MaxWriteRequestUnits=1500000))
    return [answer(f) for f in (many, dear, raised)], ["LimitExceededException"] * 3
def paused(c):
    for r in "r1", "r2": c.p[r].send_signal(signal.SIGSTOP)
    made = pmap(lambda a: c.cli(*a), [("keys", "create", "--tables", "*", "--rights", "read", "--comment", "paused")] * 6 + [("status",), ("backup-sets",), ("keys", "list")] * 3)
    for r in "r1", "r2": c.p[r].send_signal(signal.SIGCONT)
    time.sleep(2); return ([m for m in made if m[0]], c.cli("keys", "list")[1].count("paused")), ([], 6)
def run():
    c, bug = Cluster(routers=3), False
    for case in types, deletion, paused, partitions:
        got, want = case(c); log(case.__name__, "good" if got == want else f"got {got}, want {want}"); bug |= got != want
    return bug
main(run)
