"""One transaction deletes 100 large items of a partition while its table is being backed up. The control makes no backup."""
from common import *

ITEMS = int(os.environ.get("ITEMS", 100))
DATA = {"L": [S("")] * 390_000}  # about 390 KB by DynamoDB's rules, and twice that as it is stored


def serves(c, seconds):
    until = time.time() + seconds
    while True:
        put = c.call("PutItem", {"TableName": "saves", "Item": {"pk": S("bystander")}})
        get = c.call("GetItem", {"TableName": "saves", "Key": {"pk": S("bystander")}, "ConsistentRead": True})
        print(f"  another key's PutItem: {put} | strong GetItem: {get}")
        if put.status == get.status == 200 or time.time() > until:
            return put.status == get.status == 200
        time.sleep(1)


def fill(c):
    body = json.dumps({"TableName": "saves", "Item": {"pk": S("KEY"), "data": DATA}}, separators=(",", ":")).encode()
    for i in range(ITEMS):
        c.must("PutItem", body.replace(b"KEY", b"k%d" % i))
    time.sleep(3)


def case(control):
    with Cluster("--ceiling", "100000") as c:
        c.table("saves", budget=40000)
        fill(c)
        if not control:
            arn = c.must("CreateBackup", {"TableName": "saves", "BackupName": "nightly"})["BackupDetails"]["BackupArn"]
            time.sleep(float(os.environ.get("DELAY", 0)))
        a = c.transact([{"Delete": {"TableName": "saves", "Key": {"pk": S(f"k{i}")}}} for i in range(ITEMS)])
        print("transaction:", a)
        if not control:
            print("backup:", c.must("DescribeBackup", {"BackupArn": arn})["BackupDescription"]["BackupDetails"]["BackupStatus"])
        assert not a.refusal
        if serves(c, 15):
            return False
        print(*logged(c, "WARN|ERROR|panic")[-4:], sep="\n")
        for n in c.nodes:
            replace(c, n, sig=signal.SIGKILL)
        print("serves after every node's restart:", serves(c, 10))
        return True


if __name__ == "__main__":
    main(case)
