"""Deleting an old set must make room in a store that has no inodes left. A backup-all has met the full store first; --control leaves that out."""
from rig.cluster import *
def run():
    store = tempfile.mkdtemp(prefix="store-"); atexit.register(os.rmdir, store)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m,nr_inodes=200", "none", store], check=True); atexit.register(subprocess.run, ["umount", "-l", store])
    c = Cluster(backups="file://" + store); c.create("players"); c.fill("players", [dict(pk=S(i)) for i in range(50)])
    assert c.cli("backup-all")[0] == 0; old = c.sets()[0]["SetId"]
    for i in range(os.statvfs(store).f_ffree): open(f"{store}/other-{i}", "w").close()
    def show(*a): rc, out = c.cli(*a, t=20); log(*a, "->", rc, out.split("\n")[-1]); return rc
    if not CONTROL:
        show("backup-all")
        if show("backup-sets", "delete", old) == 0: return False
        show("backup-sets", "delete", c.sets()[-1]["SetId"])
    return show("backup-sets", "delete", old) != 0
main(run)
