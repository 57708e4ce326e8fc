"""Committed and cancelled transactions are retried after their set has been restored into a cluster below level 4.
That cluster is 0.3, as in the runbook's way back. With --unfinished it is this release before `upgrade --finish`. With --control it is at level 4."""
from common import *
def purchase(i):
    """Only the first 15 purses can pay."""
    pay = dict(Update=dict(TableName="shop", Key=dict(pk=S(f"purse{i}")), UpdateExpression="ADD n :p", ConditionExpression="n > :z", ExpressionAttributeValues={":p": N(-1), ":z": N(0)}))
    get = [dict(Put=dict(TableName="shop", Item=dict(pk=S(f"sword{i}.{j}")))) for j in range(1 + i % 3)]
    return dict(TransactItems=[pay] + get if i % 2 else get + [pay], ClientRequestToken=f"purchase-{i}")
def run():
    c = Cluster(); c.create("shop", budget=2000, tags={"heatsink:partitions": "4"})
    c.fill("shop", [dict(pk=S(f"purse{i}"), n=N(5)) for i in range(15)])
    first = [outcome(c, "TransactWriteItems", **purchase(i)) for i in range(30)]
    assert all(("200 " if i < 15 else "TransactionCanceled") in a for i, a in enumerate(first)), first
    assert c.cli("backup-all")[0] == 0; id = c.sets()[0]["SetId"]
    d = Cluster(backups=c.backups, bin=BIN if CONTROL else OLD)
    if "--unfinished" in sys.argv: d.create("other"); roll(d, BIN)
    rc, out = d.cli("restore-all", id); log(out)
    assert rc == 0
    again = pmap(lambda i: outcome(d, "TransactWriteItems", _t=8, **purchase(i)), range(30))
    wrong = [(i, first[i][-60:], again[i][-150:]) for i in range(30) if first[i] != again[i]]
    for w in wrong[::10]: log(w)
    log(len(wrong), "of 30 differ;", sum(a.startswith("200") for a in again), "got 200; the table has", len(d.scan("shop")), "items", dead(d)); return wrong
main(run)
