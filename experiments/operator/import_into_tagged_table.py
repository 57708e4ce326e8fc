"""import --from into an empty table that exists already must finish. --own-tags: the source has heatsink: tags.
Otherwise each end has 30 tags of its own; --control gives each 20."""
from hs import *
def run():
    a, b, n = Cluster(), Cluster(), 20 if CONTROL else 30; own = "--own-tags" in sys.argv
    a.create("players", tags={"heatsink:partitions": "4", "heatsink:reshape": "off"} if own else {f"a{i}": "x" for i in range(n)}, DeletionProtectionEnabled=True)
    a.call("UpdateTimeToLive", TableName="players", TimeToLiveSpecification=dict(AttributeName="ttl", Enabled=True))
    a.fill("players", [dict(pk=S(i)) for i in range(50)]); b.create("players", tags={f"b{i}": "x" for i in range(n)})
    for _ in "12": rc, out = b.cli("import", "--from", a.addr["r0"]); log(rc, out)
    protected = b.desc("players")["DeletionProtectionEnabled"]; log("protected:", protected, b.call("DescribeTimeToLive", TableName="players"))
    return rc != 0
main(run)
