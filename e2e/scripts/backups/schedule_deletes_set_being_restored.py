"""One cluster's schedule must keep a set from which another is restoring. The store fails writes for 6 s as that restore begins; --control leaves this out."""
from rig.cluster import *
from rig.s3 import S3
def run():
    port, lock = claim_ports(); store = S3(port)
    b = Cluster(backups=store.url, cflags=["--ceiling", "20000"], nflags=["--backup-rate", "1"])
    a = Cluster(backups=store.url, cflags=["--ceiling", "20000"])
    a.create("players", budget=20000, tags={"heatsink:partitions": "1", "heatsink:reshape": "off"})
    items = [dict(pk=S(i), v=S(os.urandom(25000).hex())) for i in range(700)]; a.fill("players", items)
    a.stop("c0"); a.argv["c0"] += ["--backup-every", "20s", "--backup-keep", "20s"]; a.start("c0")
    id = until(lambda: [s for s in a.sets() if s["Status"] == "AVAILABLE"])[0]["SetId"]; log("the schedule has made", id)
    end = time.time() + (0 if CONTROL else 6); store.fault = lambda method, *_: "500" if method == "PUT" and time.time() < end else None
    rc, out = b.cli("restore-all", id, t=75); log("restore-all:", rc, out.split("\n")[-1])
    kept, status = id in [s["SetId"] for s in a.sets()], b.desc("players")["TableStatus"]; log("set kept:", kept, "table:", status)
    if kept: assert canon(b.scan("players")) == canon(items)
    return not kept
main(run)
