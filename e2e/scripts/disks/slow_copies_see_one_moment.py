"""Refills and backups are slowed to many seconds, while every item is overwritten or deleted, partitions split and merge, and nodes are killed.

A writer has one partition key, whose items are copied at one moment. So each backup must hold a beginning of its writes, and the replicas must end up the same.
--plant puts a later write into a backup."""
from rig.machines import *

WRITERS, KEYS, ROUNDS = 4, 500, 4


def run():
    c = Site(cflags=["--ceiling", "100000"], nflags=["--snapshot-rate", "4", "--backup-rate", "2", "--cache", "16"])
    c.create("one", sk=True, budget=40000, tags={"heatsink:partitions": "2"})
    writes, stopping, wrong = [[] for _ in range(WRITERS)], [], []

    def at(key): return dict(pk=S(key[0]), sk=S(key))
    def item(key, n): return dict(at(key), n=N(n), pad=S(random.Random(f"{key} {n}").randbytes([20, 400, 3000, 20000][n % 4]).hex()))
    def write(w, key, deletes):
        n = len(writes[w])
        if deletes: c.call("DeleteItem", _t=240, TableName="one", Key=at(key))
        else: c.call("PutItem", _t=240, TableName="one", Item=item(key, n))
        writes[w].append((key, None if deletes else n))
    def keep_writing(w):
        while not stopping: write(w, f"{w}-{random.randrange(KEYS)}", random.random() < .2); time.sleep(.005)
    def check(what, items, least, most):
        got = {i["sk"]["S"]: int(i["n"]["N"]) for i in items}
        wrong.extend(f"{what}: {i['sk']} is garbled" for i in items if i != item(i["sk"]["S"], int(i["n"]["N"])))
        for w in range(WRITERS):
            own, state = {k: n for k, n in got.items() if k.startswith(f"{w}-")}, {}
            for count, (key, n) in enumerate(writes[w][:most[w] + 1], 1):
                state.pop(key, None) if n is None else state.update({key: n})
                if count >= least[w] and state == own: break
            else: wrong.append(f"{what} has no state of writer {w} from write {least[w]} to {most[w] + 1}")
        log(what, len(items), "items, between writes", least, "and", most)
    def counts(): return [len(w) for w in writes]

    pmap(lambda w: [write(w, f"{w}-{k}", False) for k in range(KEYS)], range(WRITERS))
    threads, backups = [bg(keep_writing, w) for w in range(WRITERS)], []
    for round in range(ROUNDS):
        emptied, killed = random.sample(c.named("n"), 2)
        c.kill(emptied); c.wipe(emptied); c.start(emptied)
        least, arn = counts(), c.backup("one", wait=False)
        time.sleep(random.uniform(1, 4))
        log(c.cli("merge" if round % 2 else "split", "one", "--at", "4000000000000000"))
        if round >= ROUNDS / 2: n = random.choice([emptied, killed]); c.kill(n); c.start(n)
        until(lambda: c.bstate(arn)["BackupStatus"] == "AVAILABLE", 300, "the backup"); backups.append((arn, least, counts()))
        c.check(300); log("round", round)
    stopping.append(True)
    for thread in threads: thread.join()
    last = c.scan("one"); check("the table", last, counts(), counts())
    log(out := c.cli("compare", "--secrets", "secrets", c.addr["c0"], t=300))
    if out[0]: wrong.append(out)
    for i, (arn, least, most) in enumerate(backups):
        c.call("RestoreTableFromBackup", TargetTableName=f"copy{i}", BackupArn=arn); c.active(f"copy{i}", 300)
        items = c.scan(f"copy{i}")
        check(f"backup {i}", items + ([max(last, key=lambda i: int(i["n"]["N"]))] if PLANT else []), least, most)
    for line in wrong[:12] + dead(c): log("WRONG", line)
    return wrong + dead(c)


main(run)
