"""held_attempt_of_a_rejected_write_applies.py [CASE ...]: a write's first attempt is held up, its retry is rejected, and then a table is made that would take it (D96).

The held attempt must not be stored. --control never delivers it."""
import os, sys
from rig.attempts import *

CASES = "missing deleted flood restored restarted-router two-tables misfit".split()
IDS = dict(sdk=sdk, own=lambda id, _: own(id), php=lambda id, n: {"aws-sdk-invocation-id": id, "aws-sdk-retry": f"{n - 1}/0"})


def writes(tables, pk):
    item = lambda sk: dict(pk=S(pk), sk=S(sk))
    yield "PutItem", dict(TableName=tables[-1], Item=item("put"))
    yield "BatchWriteItem", dict(RequestItems={t: [dict(PutRequest=dict(Item=item("batch")))] for t in tables})
    for sk, token in ("transaction", {}), ("token", dict(ClientRequestToken=new_id())):
        yield "TransactWriteItems", dict(TransactItems=[dict(Put=dict(TableName=t, Item=item(sk))) for t in tables], **token)


def play(c, case):
    tables, held, told = [case] + [case + "-too"] * (case == "two-tables"), [], set()
    if case == "deleted":
        c.create(case, sk=True), c.scan(case), c.call("DeleteTable", TableName=case)
        until(lambda: send(c, sign("Scan", dict(TableName=case), {})).kind != "OK")
    elif case == "misfit":
        c.call("CreateTable", TableName=case, KeySchema=ks("pk"), AttributeDefinitions=[dict(AttributeName="pk", AttributeType="N")], ProvisionedThroughput=tp(200))
        c.active(case)
    for name, headers in IDS.items():
        for op, body in writes(tables, name):
            call = new_id()
            held.append(sign(op, body, headers(call, 1)))
            told.add(send(c, sign(op, body, headers(call, 2))).kind)
    assert told <= {"ResourceNotFoundException", "ValidationException", "TransactionCanceledException"}, told
    if case == "flood":
        pmap(lambda _: send(c, sign(*next(writes(tables, "flood")), sdk(new_id()))), range(2500))
    elif case == "misfit":
        c.drop(case)
    until(lambda: case not in c.call("ListTables")["TableNames"])
    for t in tables:
        if case == "restored":
            c.call("RestoreTableFromBackup", TargetTableName=t, BackupArn=c.backup("first")), c.active(t)
        else:
            c.create(t, sk=True)
    if case == "restarted-router":
        c.kill("r1"), c.start("r1"), c.ready("r1")
    late = collections.Counter(send(c, attempt, "r1").kind for attempt in held if not CONTROL)
    found = [i["pk"]["S"] + " " + i["sk"]["S"] for t in tables for i in c.scan(t)]
    c.call("PutItem", _t=3, TableName=case, Item=dict(pk=S("new"), sk=S("new")))
    log(case, told, dict(late), "stored:", found)
    return bool(found)


def run():
    c = Cluster(3, 1, 2)
    c.create("first", sk=True)
    return any([play(c, case) for case in [a for a in sys.argv[1:] if a[0] != "-"] or CASES])


main(run)
