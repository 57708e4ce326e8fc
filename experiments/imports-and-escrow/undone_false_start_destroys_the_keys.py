"""After a router has undone a false start, control gives the keepers the false start's keys in place of the cluster's (P62).

An empty catalog meets three new nodes, while it is cut off from the old ones and the router. The operator stops the three, and mends
the network. The cluster recovers, and is healthy. When control next loses its folder, every access key but the first is gone.
--control leaves the three running.
"""
from common import *


def go():
    c = Cluster(nodes=4, routers=1, controls=1); c.create("game"); app = make_key(c); healthy(c); time.sleep(3)
    read = lambda: app("GetItem", {"TableName": "game", "Key": key("ann")})[0]
    veterans, fresh = c.nodes[:], [c.add_node() for _ in range(3)]
    kill(c.controls); c.cut(c.controls, veterans + c.routers)
    go_back(c, None); start(fresh); time.sleep(6)
    if not CONTROL: kill(fresh)
    sh("nft delete element ip f cut '{ %s . %s, %s . %s }'" % tuple(p.ip for p in c.controls + 2 * c.routers + c.controls))
    assert until(lambda: "this is not a new cluster" in open(c.controls[0].log).read(), 30)
    c.heal()
    seen = []; assert until(lambda: seen.append(c.status("game")) or seen[-1] == "ACTIVE", 60); log("the table was", set(seen))
    c.must("UpdateTable", {"TableName": "game", "ProvisionedThroughput": units(900)}); time.sleep(3)
    assert read() == "ok"
    kill(c.routers); go_back(c, None); start(c.routers); assert ready(c.routers); time.sleep(8)
    outcomes = [read() for _ in range(3)]; log("the application's key:", outcomes)
    assert outcomes[-1] not in RETRY
    return outcomes[-1] != "ok"


main(go)
