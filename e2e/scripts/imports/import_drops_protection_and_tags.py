"""A copy must end with its source's tags and deletion protection (D99), though an earlier run made its table before the source had them.
--control sets them before the first run."""
from rig.holder import *


def run():
    a, b = Cluster(), Cluster()
    a.create("players")
    a.fill("players", [dict(pk=S(1))])
    command = "import", "--from", a.addr["r0"], "players"
    if not CONTROL:
        Holder(b, "PutItem").interrupt(*command)
    a.call("TagResource", ResourceArn=a.desc("players")["TableArn"], Tags=[dict(Key="team", Value="x")])
    a.call("UpdateTable", TableName="players", DeletionProtectionEnabled=True)
    rc, out = b.cli(*command)
    log(rc, out)
    assert rc == 0
    d = b.desc("players")
    got = d["DeletionProtectionEnabled"], b.call("ListTagsOfResource", ResourceArn=d["TableArn"])["Tags"]
    log("protection, tags:", got)
    return got != (True, [dict(Key="team", Value="x")])


main(run)
