"""A transaction is decided while its other table's nodes are cut off. Its router and two of the anchor's nodes then die, and the links are mended.
The third must tell the outcome, so that the locked item can be read. --cancelled fails the anchor's condition. --plant=all kills the third too."""
from look import *


def run():
    c = Site(6, 1, 2)
    names = [f"table{i}" for i in range(24)]
    pmap(lambda t: c.create(t, tags={"heatsink:partitions": "1", "heatsink:reshape": "off"}), names)
    c.check()
    name = {address: n for n, address in c.addr.items()}
    parts = {t: c.parts(t)[0] for t in names}
    anchor, other = next((a, b) for a in names for b in names if not set(parts[a]["Replicas"]) & set(parts[b]["Replicas"]))
    leader, key = name[parts[anchor]["Leader"]], dict(pk=S(0))
    followers, away = [name[a] for a in parts[anchor]["Replicas"] if name[a] != leader], [name[a] for a in parts[other]["Replicas"]]
    for t in [anchor] * 60 + [other]:  # the hotter item decides
        for r in c.routers:
            c.once("PutItem", dict(TableName=t, Item=dict(key, v=N(1))), r=r)
    actions = [dict(Put=dict(TableName=t, Item=dict(key, v=N(2)))) for t in (other, anchor)]
    if has("cancelled"):
        next(a for a in actions if a["Put"]["TableName"] == anchor)["Put"]["ConditionExpression"] = "attribute_not_exists(pk)"
    for n in followers:
        c.p[n].send_signal(signal.SIGSTOP)
    answer = ThreadPoolExecutor().submit(send, c, sign("TransactWriteItems", dict(TransactItems=actions), own(new_id())))
    time.sleep(.08)
    nft("table ip cut { chain o { type filter hook output priority 0; %s; }\n}" % "; ".join(f"meta skgid {c.gid(n)} drop; tcp dport {c.addr[n][-5:]} drop" for n in away))
    for n in followers:
        c.p[n].send_signal(signal.SIGCONT)
    log("the transaction got", kind := answer.result().kind)
    assert kind == ("TransactionCanceledException" if has("cancelled") else "OK")
    for i in range(10):  # so that the followers have surely applied the decision
        c.call("PutItem", TableName=anchor, Item=dict(pk=S(f"later{i}")))
        time.sleep(.05)
    pmap(c.kill, ["r0", leader, *followers[:2 if PLANT else 1]])
    time.sleep(1)
    c.mend()
    c.routers = ["r1"]
    read = outcome(c, "GetItem", _t=15, TableName=other, Key=key, ConsistentRead=True)
    log("the other item:", read)
    return ('"N": "1"' if has("cancelled") else '"N": "2"') not in read


main(run)
