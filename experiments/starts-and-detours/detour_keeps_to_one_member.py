"""A router dies with an item locked, whose leader is cut off from the anchor's nodes. One of its two followers is also cut off from the anchor's leader.
The other reaches every node, so the lock must go. The argument, 0 or 1, chooses the follower. --control leaves that last link alone."""
import borrow; borrow.rig_of("runbooks")
from rig import *
def run():
    c = Site(nodes=6, routers=2); c.create("game", budget=4000, tags={"heatsink:partitions": "24", "heatsink:reshape": "off"}); time.sleep(4)
    parts, name = c.parts("game"), {a: n for n, a in c.addr.items()}; held = [{name[a] for a in p["Replicas"]} for p in parts]
    first, last = next((i, j) for j in range(len(parts)) for i in range(j) if not held[i] & held[j])
    places = c.call("Heatsink.LocateKeys", TableName="game", Keys=[dict(pk=S(i)) for i in range(600)])["Locations"]
    (player, *_), (anchor, *_) = ([i for i, at in enumerate(places) if at["PartitionId"] == parts[p]["Id"]] for p in (first, last))
    def add(k): return dict(TableName="game", Key=dict(pk=S(k)), UpdateExpression="ADD n :n", ExpressionAttributeValues={":n": N(1)})
    def transact(items):
        try: c.once("TransactWriteItems", dict(TransactItems=[dict(Update=add(player))] + items), r="r1")
        except Err as e: log("a transaction:", e.type)
    transact([dict(Update=add(anchor))]); time.sleep(1); leader = name[parts[first]["Leader"]]; c.cut(leader, *held[last])
    if not CONTROL: c.cut(sorted(held[first] - {leader})[int(sys.argv[1])], name[parts[last]["Leader"]])
    c.cut("r1", *held[last]); time.sleep(1) # so that the item is locked, and nothing is decided
    threading.Thread(target=transact, args=([dict(Update=add(anchor))],)).start()
    time.sleep(.3); c.kill("r1"); c.routers = ["r0"]; log("the router is dead"); killed = time.time()
    log("a write to the item:", (wrote := outcome(c, "UpdateItem", _t=45, **add(player)))[:90])
    assert time.time() > killed + .5, "the item was not locked"
    log("the leaders are unchanged:", all(c.parts("game")[p]["Leader"] == parts[p]["Leader"] for p in (first, last)))
    return not wrote.startswith("200")
main(run)
