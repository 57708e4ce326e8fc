"""A backup holds two items of one partition key as they never were together: it has a transaction's change, and lacks a write that came before that.

Buyers add one to a player's "count" in two tables at once, through a router that pauses for 0.6 s as a backup of one table begins. Meanwhile another
client writes the player's "note", and, once that is acknowledged, reads the other table's count strongly. A higher count is thus later than the note.
--control writes the notes by PutItem, so that no transaction meets the backup's cut."""
from common import *
TABLES, PLAYERS = ("aaa", "bbb"), 16
def key(p, sk): return dict(pk=S(p), sk=S(sk))
def attempt(c, round):
    players, done, seen = [f"p{round}.{i}" for i in range(PLAYERS)], threading.Event(), {}
    def buy(p):
        acts = [dict(Update=dict(TableName=t, Key=key(p, "count"), UpdateExpression="ADD n :o", ExpressionAttributeValues={":o": N(1)})) for t in TABLES]
        while not done.is_set():
            try: c.once("TransactWriteItems", dict(TransactItems=acts), r="r1")
            except Err: pass
    def note(t, other, p):
        put = dict(TableName=t, Item=key(p, "note"))
        try:
            c.once(*(("PutItem", put) if CONTROL else ("TransactWriteItems", dict(TransactItems=[dict(Put=put)]))))
            seen[t, p] = int(c.once("GetItem", dict(TableName=other, Key=key(p, "count"), ConsistentRead=True))["Item"]["n"]["N"])
        except Err: pass
    with ThreadPoolExecutor(3 * PLAYERS) as pool:
        for p in players: pool.submit(buy, p)
        time.sleep(.7); c.p["r1"].send_signal(signal.SIGSTOP); done.set()
        t, other = TABLES[::1 if round % 2 else -1]; arns = {t: c.backup(t, False)}; time.sleep(.25)
        for p in players: pool.submit(note, t, other, p)
        time.sleep(.35); c.p["r1"].send_signal(signal.SIGCONT)
    wrong = []
    for t, arn in arns.items():
        until(lambda: c.bstate(arn)["BackupStatus"] == "AVAILABLE"); copy = f"{t}{round}"
        c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName=copy); c.active(copy)
        items = {(i["pk"]["S"], i["sk"]["S"]): i for i in c.scan(copy)}
        for p in players:
            n = int(items[p, "count"]["n"]["N"])
            if n > seen.get((t, p), n) and (p, "note") not in items: wrong.append(f"{t} {p}: the count was {seen[t, p]} after the note was acknowledged, but the backup has count {n} and no note")
    log(len(seen), "notes;", len(wrong), "keys are of no moment", wrong[:1]); return wrong
def run():
    c = Cluster(routers=2, cflags=["--ceiling", "100000"])
    for t in TABLES: c.create(t, True, 30000)
    return any([attempt(c, i) for i in range(8)])
main(run)
