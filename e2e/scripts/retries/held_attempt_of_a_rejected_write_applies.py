"""held_attempt_of_a_rejected_write_applies.py [CASE ...]: a write's first attempt is held up, its retry meets an obstacle, and then a table is made that would take it (D96).

An SDK's retry must be unknown and name the obstacle, and an application's own must be reminded of its earlier attempts. Only a transaction that
another table can bar may be plainly rejected, and its held attempt must then not be stored. --control never delivers it."""
import os, sys
from rig.attempts import *

CASES = "missing deleted flood restored restarted-router two-tables beside-a-table misfit".split()
IDS = dict(sdk=sdk, own=lambda id, _: own(id), php=lambda id, n: {"aws-sdk-invocation-id": id, "aws-sdk-retry": f"{n - 1}/0"})


def writes(tables, pk, call):
    item = lambda sk: dict(pk=S(pk), sk=S(sk))
    yield "put", "PutItem", dict(TableName=tables[-1], Item=item("put"))
    yield "batch", "BatchWriteItem", dict(RequestItems={t: [dict(PutRequest=dict(Item=item("batch")))] for t in tables})
    yield "transaction", "TransactWriteItems", dict(TransactItems=[dict(Put=dict(TableName=t, Item=item("transaction"))) for t in tables])
    yield "token", "TransactWriteItems", dict(TransactItems=[dict(Put=dict(TableName=t, Item=item("token"))) for t in tables], ClientRequestToken=call)


def meaning(answer):
    """Returns what an application learns of its earlier attempts."""
    obstacles, message = ("ResourceNotFoundException", "ValidationException", "TransactionCanceledException"), answer.body.get("message", "")
    if answer.kind in obstacles:
        return "reminded" if "an earlier one may have" in message else "no effect"
    return "unknown" if answer.kind == "InternalServerError" and any(o in message for o in obstacles) else answer.kind


def play(c, case):
    tables, held, told = [case] + [case + "-too"] * (case == "two-tables"), [], {}
    others = ["first"] * (case == "beside-a-table")
    if case == "deleted":
        c.create(case, sk=True), c.scan(case), c.call("DeleteTable", TableName=case)
        until(lambda: send(c, sign("Scan", dict(TableName=case), {})).kind != "OK")
    elif case == "misfit":
        c.call("CreateTable", TableName=case, KeySchema=ks("pk"), AttributeDefinitions=[dict(AttributeName="pk", AttributeType="N")], ProvisionedThroughput=tp(200))
        c.active(case)
    for name, headers in IDS.items():
        for sk, op, body in writes(others + tables, name, call := new_id()):
            id = call if sk == "token" else new_id()
            held.append(sign(op, body, headers(id, 1)))
            told[name, sk] = meaning(send(c, sign(op, body, headers(id, 2))))
    due = lambda name, sk: "no effect" if others and sk in ("transaction", "token") else "reminded" if name == "own" else "unknown"
    wrong = {write: answer for write, answer in told.items() if answer != due(*write)}
    if case == "flood":
        pmap(lambda _: send(c, sign(*next(writes(tables, "flood", None))[1:], sdk(new_id()))), range(2500))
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
    found = {(i["pk"]["S"], i["sk"]["S"]) for t in others + tables for i in c.scan(t)}
    wrong |= {write: "no effect, but stored" for write in found if told[write] == "no effect"}
    c.call("PutItem", _t=3, TableName=case, Item=dict(pk=S("new"), sk=S("new")))
    log(case, "held attempts:", dict(late), "wrong:", wrong)
    return bool(wrong)


def run():
    c = Cluster(3, 1, 2)
    c.create("first", sk=True)
    return any([play(c, case) for case in [a for a in sys.argv[1:] if a[0] != "-"] or CASES])


main(run)
