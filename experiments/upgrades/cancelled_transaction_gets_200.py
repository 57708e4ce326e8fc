"""Transactions are cancelled at level 4. The operator takes the runbook's way back, restoring a set into a new cluster of 0.3, and then rolls this release in again, nodes first.
Each retry must be cancelled again. --control leaves the nodes on 0.3."""
from estate import *
def run():
    a = Site(); a.create("players", tags={"heatsink:partitions": "4"})
    put = lambda k, **more: dict(Put=dict(TableName="players", Item=dict(pk=S(k)), **more))
    calls = [dict(ClientRequestToken=f"token-{i}", TransactItems=[put(f"sword{i}"), put(f"buyer{i}", ConditionExpression="attribute_exists(pk)")]) for i in range(10)]
    send = lambda c: collections.Counter(outcome(c, "TransactWriteItems", **call)[:32] for call in calls)
    log("first:", first := send(a)); a.must("backup-all"); id = a.sets()[-1]["SetId"]; pmap(a.kill, list(a.argv))
    c = Site(bin=OLD, backups=a.backups); c.must("restore-all", id); log("on 0.3:", send(c))
    roll(c, OLD if CONTROL else BIN, c.named("cn")); c.check(); log("before the router's turn:", again := send(c), "items:", c.scan("players")); return again != first
main(run)
