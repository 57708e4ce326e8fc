"""A cluster is copied during a backup set. The copy, with control at a new address, takes writes and finishes the set first (P23, P24).

Once the original has finished it too, it must hold only the original's items. With --empty, the copy's control has an empty folder.
--plant keeps control's address, which nothing can tell from a restart.
"""
from common import *

ITEMS = 80


def go():
    c = Cluster(nodes=3, routers=1, controls=1, nflags=["--backup-rate", "1"]); c.create("game", parts=3, budget=20000); c.create("small")
    for i in range(ITEMS): c.must("PutItem", {"TableName": "game", "Item": {**key(str(i)), "v": {"S": os.urandom(150000).hex()}}})
    state = lambda: [s["Status"] for s in c.must(".ListBackupSets", {})["Sets"] or []]
    id = c.must(".CreateBackupSet", {"BackupName": "mine"}); time.sleep(1.5); assert state() == ["CREATING"]
    kill(c.procs); original = c.controls[0]
    for p in c.nodes + c.controls: sh(f"cp -a --sparse=always {p.dir} {p.dir}-original")
    def boot(): forget_marks(c, c.procs); start(c.controls + c.nodes + c.routers); assert ready(c.routers)
    def finish(): assert until(lambda: state() != ["CREATING"], 90); log(state())
    if "--plant" not in sys.argv: c.controls = [Proc(c, original.name, "control", original.flags)]
    if "--empty" in sys.argv: shutil.rmtree(original.dir)
    os.rename(c.dir + "/backups", c.dir + "/unmounted")
    boot()
    for i in range(ITEMS): c.must("UpdateItem", {"TableName": "game", "Key": key(str(i)), "UpdateExpression": "SET staging = pk"})
    os.rename(c.dir + "/unmounted", c.dir + "/backups"); finish()
    kill(c.procs); c.controls = [original]
    for p in c.nodes + c.controls: sh(f"rm -r {p.dir}; mv {p.dir}-original {p.dir}")
    boot(); finish()
    if state() != ["AVAILABLE"]: return True
    for t in "game", "small":
        c.must("DeleteTable", {"TableName": t}); assert until(lambda: c.status(t) == "ResourceNotFoundException", 30)
    status, text = c.cli("restore-all", *id.values()); log(text.strip())
    if status != 0: return True
    items = [c.must("GetItem", {"TableName": "game", "Key": key(str(i)), "ProjectionExpression": "pk, staging"}).get("Item") for i in range(ITEMS)]
    wrong = sum(item != key(str(i)) for i, item in enumerate(items)); log(wrong, "items aren't the original's")
    return wrong > 0


main(go)
