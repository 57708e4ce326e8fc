"""A router, a node and a control process stay at a rotation's first step. After `finish` all three must be shut out. --plant=unfinished leaves that step out."""
from hs import *
def run():
    c = Cluster(4, 3, 2); stale = ["r1", "n3", "c2"]; c.create("players"); c.fill("players", [dict(pk=S(1))])
    def rotate(step): assert c.cli("secrets", "rotate", "--secrets", "secrets", step)[0] == 0; time.sleep(10)
    rotate("begin"); shutil.copytree(c.dir + "/secrets", c.dir + "/stale")
    for n in stale: c.stop(n); c.argv[n][2] = c.dir + "/stale"; c.start(n); c.check()
    get = lambda: c.once("GetItem", dict(TableName="players", Key=dict(pk=S(1))), r="r1")
    rotate("switch"); c.check(); get(); c.routers = ["r0"]
    if PLANT != "unfinished": rotate("finish"); time.sleep(10)
    s = c.call("Heatsink.DescribeCluster"); bad = [m["Address"] for m in s["Nodes"] + s["Processes"] if (m["State"] == "up") == (m["Address"] in map(c.addr.get, stale))]
    try: bad.append(get())
    except Err as e: log(e)
    log(bad); return bad
main(run)
