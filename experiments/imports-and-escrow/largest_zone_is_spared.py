"""Zones have two, one and one nodes. With the largest down, control loses its folder, and must find every key again (P62, P104).

--plant stops a third node too.
"""
from common import *


def go():
    c = Cluster(nodes=4, routers=1, controls=1); c.create("game"); healthy(c); time.sleep(5); make_key(c)
    kill(c.nodes[::3] + c.routers + c.nodes[1:2] * ("--plant" in sys.argv))
    go_back(c, None); start(c.routers)
    if not ready(c.routers, 20): log("the router has no keys"); return True
    keys = c.must(".ListAccessKeys", {})["AccessKeys"]; log(len(keys), "keys")
    return len(keys) != 2


main(go)
