"""Sequences of sound and unsound writes under one ID or token, in tables of 1 and of 4 partitions. --plant=token changes the token midway."""
from rig import *

OK, INVALID, CANCELLED, MISMATCH = "OK", "ValidationException", "TransactionCanceledException", "IdempotentParameterMismatchException"
# a, b: transactions on an item each. twice: one that names an item twice. unfit: one whose key doesn't fit. put, bad, batch: the ID's own writes.
SEQUENCES = [
    dict(bad=INVALID, put=OK, bad_=INVALID, put_=OK),
    dict(put=OK, bad=INVALID, put_=OK),
    dict(batch=INVALID, put=OK),
    dict(twice=INVALID, a=OK, a_=OK, b=MISMATCH),
    dict(twice=INVALID, twice_=INVALID, a=OK, b=MISMATCH),
    dict(a=OK, twice=None, b=MISMATCH, a_=OK),
    dict(a=OK, unfit=MISMATCH, b=MISMATCH, a_=OK, unfit_=MISMATCH),
    dict(unfit=CANCELLED, unfit_=CANCELLED, a=MISMATCH, unfit__=CANCELLED, b=MISMATCH),
    dict(bad=INVALID, a=OK, b=MISMATCH),
    dict(a=OK, bad=INVALID, b=MISMATCH),
    dict(unfit=CANCELLED, twice=None, a=MISMATCH),
]


def play(c, table, sequence, skew):
    id, got = new_id(), {}
    for step in sequence:
        item, unfit, name = lambda k: (table, dict(pk=S(k + id))), dict(pk=N(1)), step.rstrip("_")
        token = new_id() if PLANT and got else id
        txn = lambda *items: ("TransactWriteItems", dict(ClientRequestToken=token, TransactItems=[dict(Put=dict(TableName=t, Item=i)) for t, i in items]), sdk(new_id()))
        request = dict(
            a=txn(item("a")), b=txn(item("b")), twice=txn(item("c"), item("c")), unfit=txn((table, unfit), item("d")),
            put=("PutItem", dict(TableName=table, Item=item("put")[1], ConditionExpression="attribute_not_exists(pk)"), own(token)),
            bad=("PutItem", dict(TableName=table, Item=unfit), own(token)),
            batch=("BatchWriteItem", dict(RequestItems={table: [dict(PutRequest=dict(Item=i)) for i in (item("put")[1], unfit)]}), own(token)))[name]
        got[step] = send(c, sign(*request, skew=skew * len(got)), f"r{len(got) % 2}").kind
    wrong = any(want and got[step] != want for step, want in sequence.items())
    if wrong:
        log(table, "clock steps of", skew, "s:", got)
    return wrong


def run():
    c = Cluster(3, 1, 2)
    for n in 1, 4:
        c.create(f"parts{n}", budget=400, tags={**WHOLE, "heatsink:partitions": str(n)})
    time.sleep(2)
    return any([play(c, f"parts{n}", s, skew) for n in (1, 4) for skew in (0, 2, -2) for s in SEQUENCES])


main(run)
