"""An import is killed while a proxy holds its writes, and is begun afresh. The application then changes one item and deletes another, and the held writes arrive. Both changes must stay.
The checkpoint is deleted, and with --remake the table too. --by-hand then makes an empty table in place of a second import.
--from copies from another cluster, whose table has 50 tags with --full-of-tags. --control resumes from the checkpoint."""
from rig.holder import *
import gzip


def run():
    c, items = Cluster(), [dict(pk=S(pk), gold=N(1)) for pk in (1, 2)]
    if has("from"):
        source = Cluster()
        source.create("players", tags={f"tag{i}": "" for i in range(50 * has("full-of-tags"))})
        source.fill("players", items)
        command = "import", "--from", "http://" + source.addr["r0"], "--checkpoint", "progress", "players"
    else:
        os.mkdir(c.dir + "/export")
        with gzip.open(c.dir + "/export/a.json.gz", "wt") as f:
            for item in items:
                print(json.dumps(dict(Item=item)), file=f)
        command = "import", "--checkpoint", "progress", "players", "export", "--partition-key", "pk"
    proxy = Holder(c, "PutItem" if has("from") else "BatchWriteItem")
    proxy.interrupt(*command)
    if has("remake") and not CONTROL:
        time.sleep(3)
        c.drop("players")
    if not CONTROL:
        (shutil.rmtree if has("from") else os.remove)(c.dir + "/progress")
    if has("by-hand"):
        c.create("players")
    else:
        status, out = c.cli(*command)
        log(status, out)
        assert status == 0 and canon(c.scan("players")) == canon(items)
    c.call("PutItem", TableName="players", Item=dict(pk=S(1), gold=N(3)))
    c.call("DeleteItem", TableName="players", Key=dict(pk=S(2)))
    before = canon(c.scan("players"))
    log("the held writes:", proxy.release())
    after = canon(c.scan("players"))
    log(before, "became", after)
    return before != after


main(run)
