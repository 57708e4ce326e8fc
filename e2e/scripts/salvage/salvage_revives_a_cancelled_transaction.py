"""A leader logs two writes, and all nodes crash before its peers have. The retries fail their conditions. A salvage from the leader then stores both.
With --control the leader catches up before the other two disks are lost."""
from rig.machines import *
def run():
    c = Site(3, 1, 1); c.create("prizes", budget=200); nodes = c.named("n")
    claim = lambda who, **more: outcome(c, "PutItem", TableName="prizes", Item=dict(pk=S("cup"), owner=S(who)), ConditionExpression="attribute_not_exists(pk)", _id="claim-by-" + who, **more)
    pay = lambda who, **more: outcome(c, "TransactWriteItems", TransactItems=[dict(Put=dict(TableName="prizes", Item=dict(pk=S("purse"), owner=S(who)), ConditionExpression="attribute_not_exists(pk)"))], _id="pay-to-" + who, **more)
    c.check(); c.fill("prizes", [dict(pk=S("warm"))]); leader = next(n for n in nodes if c.addr[n] == c.parts("prizes")[0]["Leader"]); others = [n for n in nodes if n != leader]
    for n in others: c.p[n].send_signal(signal.SIGSTOP)
    log("ann's first attempts:", pmap(lambda f: f("ann", _t=0)[:60], [claim, pay]))
    pmap(c.kill, nodes); [c.start(n) for n in others]
    log("bob:", claim("bob"), pay("bob")); told = claim("ann"), pay("ann"); log("ann's retries:", told)
    assert "ConditionalCheckFailedException" in told[0] and "TransactionCanceled" in told[1]
    if CONTROL: c.start(leader); c.check(); c.kill(leader)
    for n in others: c.kill(n); c.wipe(n)
    for n in nodes: c.start(n)
    until(lambda: "Salvaged" in c.cli("salvage", "--secrets", "secrets", c.addr[leader], "--accept-loss", "prizes")[1])
    log(items := c.scan("prizes")); return any(x.get("owner") == S("ann") for x in items)
main(run)
