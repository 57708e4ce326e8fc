"""A leader logs two writes, and all nodes crash before its peers have. The retries fail their conditions. A salvage from the leader must list both, and ask.
With --drop it must store neither, and undoing that must store both. With the argument "keep" it is the other way round.
With --control the leader catches up before the other two disks are lost."""
import re
from rig.machines import *
UNDO = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../docs/runbooks/undo_salvage.py")
def run():
    c = Site(3, 1, 1); c.create("prizes", budget=200); nodes = c.named("n")
    claim = lambda who, **more: outcome(c, "PutItem", TableName="prizes", Item=dict(pk=S("cup"), owner=S(who), B=dict(B="AP8="), tags=dict(SS=["z", "a"])), ConditionExpression="attribute_not_exists(pk)", _id="claim-by-" + who, **more)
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
    salvage = lambda *choice: c.cli("salvage", "--secrets", "secrets", c.addr[leader], "--accept-loss", "prizes", *choice)[1]
    anns = lambda: sorted(x["pk"]["S"] for x in c.scan("prizes") if x.get("owner") == S("ann"))
    until(lambda: re.search("Salvaged|--keep or --drop", salvage()))
    file, choice = c.dir + "/doubtful-writes.jsonl", "keep" if "keep" in sys.argv else "drop"
    if not os.path.exists(file): log("nothing was in doubt"); return anns() != []
    log(doubts := [json.loads(line) for line in open(file)]); assert "--keep or --drop" in salvage()
    hers = [d for d in doubts if d["Key"]["pk"] != S("warm")]  # that write was acknowledged, and is in doubt if the leader stopped soon enough
    assert all(d["RequestId"] == {"cup": "claim-by-ann", "purse": "pay-to-ann"}[d["Key"]["pk"]["S"]] and d["Before"] is None for d in hers)
    listed = sorted(d["Key"]["pk"]["S"] for d in hers if d["After"])
    until(lambda: "Salvaged" in salvage("--" + choice)); stored = anns()
    with open(c.dir + "/undo", "w") as lines: lines.writelines(json.dumps(d) + "\n" for d in (hers if choice == "keep" else doubts))
    for _ in range(2): subprocess.run(["/usr/bin/python3", UNDO, choice, c.dir + "/undo"], env=dict(c.env, AWS_ENDPOINT_URL="http://" + c.addr["r0"]), check=True)
    log("stored:", stored, "after the undo:", undone := anns())
    return (stored, undone) != ((listed, []) if choice == "keep" else ([], listed)) or dict(pk=S("warm")) not in c.scan("prizes")
main(run)
