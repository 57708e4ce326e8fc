"""H129: an S3 bucket takes no more objects, but lists, reads and deletes. A backup-all meets that, and an old set is then deleted.
--control leaves out that backup-all."""
from attempts import *
from s3 import S3


def run():
    port, lock = claim_ports()
    store = S3(port)
    c = Cluster(backups=store.url)
    c.create("players")
    c.fill("players", [dict(pk=S(i)) for i in range(50)])
    assert c.cli("backup-all")[0] == 0
    old, quota = c.sets()[0]["SetId"], len(store.objects)
    store.fault = lambda method, key, _: "507" if method == "PUT" and len(store.objects) >= quota else None

    def show(*words):
        status, out = c.cli(*words, t=20)
        log(*words, "->", status, out.split("\n")[-1])
        return status
    if not CONTROL:
        show("backup-all")
        if show("backup-sets", "delete", old) == 0:
            return False
        show("backup-sets", "delete", c.sets()[-1]["SetId"])
    return show("backup-sets", "delete", old) != 0


main(run)
