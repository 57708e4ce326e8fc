"""A second control process is started from a copy of the first's folder, with the same store and a short --backup-keep.
The first cluster's set must stay. --control gives it an empty folder."""
from rig.cluster import *
def run():
    a = Cluster(cflags=["--backup-every", "24h"])
    theirs = until(lambda: [s["SetId"] for s in a.sets() if s["Status"] == "AVAILABLE"], 60, "a set")[0]
    b = Cluster(backups=a.backups); pmap(b.kill, list(b.argv)); pmap(a.stop, list(a.argv))
    for n in [*b.argv, "secrets"]: shutil.rmtree(f"{b.dir}/{n}", True)
    for n in ["secrets"] + ["c0"] * (not CONTROL): shutil.copytree(f"{a.dir}/{n}", f"{b.dir}/{n}")
    b.argv["c0"] += ["--backup-every", "1s", "--backup-keep", "2s"]
    pmap(b.start, list(b.argv)); b.ready(); seen = set()
    for n in ("n0", "n1", "n2"): until(lambda: b.cli("declare-lost", a.addr[n], "--yes")[0] == 0, 60, "declare-lost")  # the copy would wait for them
    until(lambda: seen.update(s["SetId"] for s in b.sets()) or len(seen) > 6, 90, "the copy's sets")
    left = [s["SetId"] for s in b.sets()]; log(len(seen), "sets were made, and", len(left), "are left"); assert len(left) < len(seen)
    return theirs not in left
main(run)
