"""key_of_no_moment.py with no fault: the buyers' transactions merely meet on a few players, while backups follow one another.
--control gives each buyer players of its own, so that no transaction waits with a lock."""
from common import *
import random
TABLES, PLAYERS = ("aaa", "bbb"), [f"p{i}" for i in range(8)]
def key(p, sk): return dict(pk=S(p), sk=S(sk))
def add(t, p, sk): return dict(TableName=t, Key=key(p, sk), UpdateExpression="ADD n :o", ExpressionAttributeValues={":o": N(1)})
def run():
    c, done, seen, wrong = Cluster(routers=2, cflags=["--ceiling", "100000"]), threading.Event(), {}, []
    for t in TABLES: c.create(t, True, 30000); c.fill(t, [dict(key(p, sk), n=N(0)) for p in PLAYERS for sk in ("count", "note")])
    def buy(w):
        while not done.is_set():
            try: c.once("TransactWriteItems", dict(TransactItems=[dict(Update=add(t, p, "count")) for p in ([PLAYERS[w]] if CONTROL else random.sample(PLAYERS, 3)) for t in TABLES]), r=random.choice(c.routers))
            except Err: pass
    def note(t, other, p):
        while not done.is_set():
            n = int(c.call("UpdateItem", ReturnValues="ALL_NEW", **add(t, p, "note"))["Attributes"]["n"]["N"])
            seen[t, p, n] = int(c.call("GetItem", TableName=other, Key=key(p, "count"), ConsistentRead=True)["Item"]["n"]["N"])
    with ThreadPoolExecutor(32) as pool:
        jobs = [pool.submit(buy, w) for w in range(8)] + [pool.submit(note, *TABLES[::d], p) for p in PLAYERS for d in (1, -1)]
        try: arns = [(t, c.backup(t)) for t in TABLES * 30]
        finally: done.set()
    for j in jobs: j.result()
    def check(backup):
        t, copy = backup[0], uuid.uuid4().hex; c.call("RestoreTableFromBackup", BackupArn=backup[1], TargetTableName=copy); c.active(copy)
        n = {(i["pk"]["S"], i["sk"]["S"]): int(i["n"]["N"]) for i in c.scan(copy)}
        return [f"{t} {p}: count {n[p, 'count']} and note {n[p, 'note']}, but the count was {was} after the next note" for p in PLAYERS if (was := seen.get((t, p, n[p, "note"] + 1), 1e9)) < n[p, "count"]]
    wrong = [w for w in pmap(check, arns, 8) if w]; log(len(wrong), "of", len(arns), "backups have a key of no moment", wrong[:2]); return wrong
main(run)
