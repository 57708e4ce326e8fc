"""A cluster is started from copies of another's folders, at the same addresses, with the same store and a short --backup-keep.
The first cluster's set must stay, while the copy's own expire."""
from rig.cluster import *
def run():
    c = Cluster(cflags=["--backup-every", "24h", "--backup-keep", "168h"]); c.create("players")
    theirs = until(lambda: [s["SetId"] for s in c.sets() if s["Status"] == "AVAILABLE"], 60, "a set")[0]; pmap(c.stop, list(c.argv))
    for n in ("c0", "n0", "n1", "n2"): os.rename(folder := f"{c.dir}/{n}", folder + ".original"); shutil.copytree(folder + ".original", folder)
    c.argv["c0"] = [{"24h": "1s", "168h": "2s"}.get(a, a) for a in c.argv["c0"]]
    pmap(c.start, list(c.argv)); c.ready(); seen = set()
    until(lambda: seen.update(s["SetId"] for s in c.sets()) or len(seen) > 6, 90, "the copy's sets")
    left = [s["SetId"] for s in c.sets()]; log(len(seen), "sets were made, and", len(left), "are left"); assert len(left) < len(seen)
    return theirs not in left
main(run)
