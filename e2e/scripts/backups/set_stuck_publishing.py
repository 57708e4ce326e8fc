"""A set must leave out a table that makes no progress for ten minutes. The store loses one file just after control has listed
the backup's files; --control loses it just before. This takes 12 minutes."""
from rig.cluster import *
from rig.s3 import S3
def run():
    port, lock = claim_ports(); store = S3(port); c = Cluster(backups=store.url); listings = []
    c.create("players"); c.fill("players", [dict(pk=S(i), v=S(os.urandom(400).hex())) for i in range(100)])
    def fault(method, key, listing):
        files = [k for k in list(store.objects) if len(store.objects[k]) > 5000]
        if listing and files:
            listings.append(key)
            if len(listings) == (1 if CONTROL else 2): del store.objects[files[0]]
    store.fault = fault; rc, out = c.cli("backup-all", t=720); log(rc, out.split("\n")[-1]); assert len(listings) > 1; return rc == "timeout"
main(run)
