"""A write is made under a UUIDv7, and its table is restored under other names. 42 minutes later it is restored under its first name again,
and the write is retried. It must not apply twice. The tables `one` (one other name) and `early` (last backup made before the wait) are the controls.
With --save FOLDER it stops before the wait, and --resume FOLDER goes on from there."""
from rig import *
def flag(name): return sys.argv[sys.argv.index(name) + 1] if name in sys.argv else None
def add(c, t, id):
    try: return c.call("UpdateItem", _id=id, _t=8, TableName=t, Key=dict(pk=S(1)), UpdateExpression="ADD n :o", ExpressionAttributeValues={":o": N(1)}, ReturnValues="ALL_NEW")["Attributes"]["n"]["N"]
    except Err as e: return str(e)[:120]
def away(c, t):
    c.create(t); id = uuid7(); assert add(c, t, id) == "1"
    first = c.backup(t); c.drop(t); restore(c, first, now := t + "-a")
    if t in ("two", "early"): restore(c, c.backup(now), now := t + "-b")
    if t == "deleted": until(lambda: c.call("DeleteBackup", BackupArn=first))
    return t, id, now, t == "early" and c.backup(now)
def back(c, t, id, now, arn):
    restore(c, arn or c.backup(now), t); answer = add(c, t, id); log(t, "->", answer, c.scan(t)); return answer == "2"
def run():
    if saved := flag("--resume"):
        state = json.load(open(saved + "/state.json")); c = Cluster(); pmap(c.kill, list(c.argv))
        for to, part in ((c.dir, "dir"), (c.marks, "marks")): shutil.rmtree(to); shutil.copytree(f"{saved}/{part}", to)
        pmap(c.start, list(c.argv)); c.ready()
    else: c = Cluster(); state = dict(tables=pmap(lambda t: away(c, t), ["one", "two", "early", "deleted"]), at=time.time())
    if saved := flag("--save"):
        pmap(c.stop, list(c.argv)); shutil.copytree(c.dir, saved + "/dir"); shutil.copytree(c.marks, saved + "/marks"); json.dump(state, open(saved + "/state.json", "w")); return False
    time.sleep(max(0, state["at"] + 41 * 60 + 5 - time.time()))
    return any(pmap(lambda x: back(c, *x), state["tables"]))
main(run)
