"""Control moves, twice, during a backup set, while transactions move money between its tables. The restored tables must add up (P24, P93).

SEED chooses when it moves, and whether with its folder, an old copy or none. --plant has a client make half a transfer.
"""
from common import *

TABLES, ACCOUNTS = ["bank%d" % i for i in range(6)], 8


def add(table, amount):
    return {"TableName": table, "Key": key("a%d" % random.randrange(ACCOUNTS)), "UpdateExpression": "ADD n :n", "ExpressionAttributeValues": {":n": {"N": str(amount)}}}


def go():
    dice = random.Random(os.environ.get("SEED", "1"))
    c = Cluster(nodes=3, routers=1, controls=1, nflags=["--backup-rate", "1"])
    for t in TABLES: c.create(t, parts=3, budget=20000)
    for t in TABLES[1::2]:
        for i in range(60): c.must("PutItem", {"TableName": t, "Item": {**key(str(i)), "v": {"S": os.urandom(150000).hex()}}})
    if "--plant" in sys.argv: c.must("UpdateItem", add(TABLES[0], 1))
    stop, made = threading.Event(), []
    def transfer():
        while not stop.wait(.01):
            (a, b), amount = random.sample(TABLES, 2), random.randrange(1, 10**9)
            made.append(c.call("TransactWriteItems", {"TransactItems": [{"Update": add(a, amount)}, {"Update": add(b, -amount)}]}, timeout=3)[0])
    for _ in range(2): bg(transfer)
    id = c.must(".CreateBackupSet", {"BackupName": "mine"})
    state = lambda: [s["Status"] for s in c.must(".ListBackupSets", {})["Sets"] or []]
    for _ in range(2):
        time.sleep(dice.uniform(0, 2)); copy_catalog(c); time.sleep(dice.uniform(0, 3))
        folder, was = dice.choice(["same", "old", None]), c.controls[0]
        log("moving with folder", folder, state())
        kill(c.procs); c.controls = [Proc(c, was.name, "control", was.flags)]
        go_back(c, folder); start(c.nodes + c.routers); assert ready(c.routers)
    until(lambda: state() != ["CREATING"], 90); stop.set()
    log(state(), made.count("ok"), "transfers")
    if state() != ["AVAILABLE"]:
        log(c.sure(".DescribeBackupSet", id), c.cli("status")[1]); return True
    backups, total = c.must("ListBackups", {})["BackupSummaries"], 0
    for b in backups: c.must("RestoreTableFromBackup", {"BackupArn": b["BackupArn"], "TargetTableName": "new-" + b["TableName"]})
    for t in TABLES:
        assert until(lambda: c.status("new-" + t) == "ACTIVE", 180)
        for i in range(ACCOUNTS):
            total += int(c.must("GetItem", {"TableName": "new-" + t, "Key": key("a%d" % i), "ConsistentRead": True}).get("Item", {"n": {"N": 0}})["n"]["N"])
    log(len(backups), "backups, whose accounts add up to", total)
    return total != 0


main(go)
