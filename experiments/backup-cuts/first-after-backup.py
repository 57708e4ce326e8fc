"""On idle tables, sends the same large transaction before a backup and, through each router, after it has ended. With --control there is no backup."""
from rig import *
def run():
    c = Cluster(3, routers=3)
    def trial(n):
        tables = f"one-{n}", f"two-{n}"
        for t in tables: c.create(t, budget=100)
        def send(router):
            time.sleep(11)  # longer than a budget's window
            try: c.once("TransactWriteItems", dict(TransactItems=[dict(Put=dict(TableName=t, Item=dict(pk=S("k"), v=S("x" * 200000)))) for t in tables]), r=router); return "ok"
            except Err as e: return e.type
        assert send("r0") == "ok"
        if not CONTROL: c.backup(tables[0])
        after = [send(r) for r in ("r0", "r1", "r2", "r0")]; log("through routers 0, 1, 2 and 0 again:", after)
        return set(after) != {"ok"}
    return any(pmap(trial, range(3)))
main(run)
