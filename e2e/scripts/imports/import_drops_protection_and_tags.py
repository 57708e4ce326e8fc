import os, sys
from rig.cluster import *
def run():
    a, b = Cluster(), Cluster()
    a.create("players", tags={"team": "x"}, DeletionProtectionEnabled=True); a.fill("players", [dict(pk=S(1))])
    if not CONTROL: b.create("players")  # an empty target
    rc, out = b.cli("import", "--from", a.addr["r0"], "players"); log(rc, out); assert rc == 0; d = b.desc("players")
    got = d["DeletionProtectionEnabled"], b.call("ListTagsOfResource", ResourceArn=d["TableArn"])["Tags"]; log("protection, tags:", got)
    return not all(got) and "WITHOUT" not in out
main(run)
