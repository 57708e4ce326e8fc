"""retries_after_restores_and_a_lost_catalog.py LOSS: tables are restored along many paths, and control goes back to an empty catalog, or to a copy from before or amid that.
Retries of updates, batches and transactions must not apply again, and first attempts must be served. The tables are then restored once more, and the catalog lost again.
LOSS is empty, before, amid, none, or midway, which empties it after the first restore. With --earlier the previous release does the first restores, and with --unfinished this one, before the upgrade is finished. Such tables must refuse every write.
The upgrade is finished before the loss, and there is only one round. --plant retries under new IDs."""
from rig.machines import *
from rig.indexes import Client
PATHS = ["a", "aa", "ba", "baa", "bca", "baba", "bcaa"]  # the names that a table takes, from a
def run():
    old = {"--earlier", "--unfinished"} & set(sys.argv); c = Site(bin=OLD if old else BIN); c.bin = BIN; loss = sys.argv[1]; bad = []
    if "--unfinished" in old: roll(c, BIN)
    def copy(): c.p["c0"].send_signal(signal.SIGSTOP); subprocess.run(["cp", "-a", c.dir + "/c0", c.dir + "/copy"], check=True); c.p["c0"].send_signal(signal.SIGCONT)
    def name(path, letter="a"): return f"{path}.{letter}"
    def add(t, k): return dict(TableName=t, Key=dict(pk=S(k)), UpdateExpression="ADD n :n", ExpressionAttributeValues={":n": N(1)})
    def send(*a): return Client(c.base + 42).raw(*a)[0]
    def writes(t, attempt):
        id = lambda kind: str(uuid.uuid4() if "--plant" in sys.argv else uuid.uuid5(uuid.NAMESPACE_DNS, t + kind))
        return [send("UpdateItem", add(t, "update"), id("u"), attempt), send("BatchWriteItem", dict(RequestItems={t: [dict(PutRequest=dict(Item=dict(pk=S("batch"))))]}), id("b"), attempt),
                send("TransactWriteItems", dict(TransactItems=[dict(Update=add(t, "one")), dict(Update=add(t, "two"))], ClientRequestToken=id("token")), id("t"), attempt)]
    def begin(path): c.create(t := name(path)); assert writes(t, 1) == [200] * 3; c.call("DeleteItem", TableName=t, Key=dict(pk=S("batch")))
    def move(path, was, now): arn = c.backup(name(path, was)); c.drop(name(path, was)); c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName=name(path, now)); c.active(name(path, now))
    def lose(how, at=-1):
        if how == "none": return
        c.kill("c0"); c.wipe("c0"); how == "empty" or os.rename(c.dir + "/copy", c.dir + "/c0"); c.reboot("c0"); time.sleep(5); pmap(c.active, [name(p, p[at]) for p in PATHS])
        c.stop("r0"); c.start("r0"); c.ready("r0")
    def judge(path):
        t = name(path); retried = writes(t, 2); items = {i["pk"]["S"]: i.get("n", {}).get("N") for i in c.scan(t)}
        first = send("DeleteItem", dict(TableName=t, Key=dict(pk=S("nobody")))); twice = items != dict(update="1", one="1", two="1")
        log(f"{path:5} retries {retried}, a first attempt {first}", f"APPLIED AGAIN: {items}" * twice)
        if twice or set(retried + [first]) != {503 if old else 200}: bad.append(path)
    pmap(begin, PATHS); loss == "before" and copy(); pmap(lambda p: move(p, "a", p[0]), PATHS); loss == "amid" and copy()
    if loss == "midway": lose("empty", 0); loss = "none"
    pmap(lambda p: [move(p, was, now) for was, now in zip(p, p[1:])], PATHS); pmap(c.backup, map(name, PATHS))
    if "--earlier" in old: roll(c, BIN)
    if old: c.insist("upgrade", "--finish"); time.sleep(3)
    lose(loss); pmap(judge, PATHS)
    if old: return bad
    log("restored again")
    pmap(lambda p: move(p, "a", "a"), PATHS); time.sleep(2); pmap(judge, PATHS); log("and the catalog lost again")
    lose(loss if loss == "none" else "empty"); pmap(judge, PATHS); return bad
main(run)
