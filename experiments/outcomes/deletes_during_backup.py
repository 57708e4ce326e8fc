"""One transaction deletes 100 large items of a partition while its table is being backed up. The control makes no backup.
With ITEMS=70 the old rows fit in a message, and it passes too."""
from common import *

ITEMS = int(os.environ.get("ITEMS", 100))
DATA = {"L": [S("")] * 390_000}  # about 390 KB by DynamoDB's rules, and twice that as it is stored


def watch(c):
    """Keeps writing another key of the table, and one of another table. Returns a function that stops that, and reports whether one was out for over 3 s."""
    c.table("other", budget=100)
    stop, served = threading.Event(), {"saves": [time.time()], "other": [time.time()]}

    def probe(table):
        while not stop.wait(0.1):
            if c.call("PutItem", {"TableName": table, "Item": {"pk": S("bystander")}}).status == 200:
                served[table].append(time.time())
        served[table].append(time.time())
    threads = [spawn(probe, table) for table in served]

    def verdict():
        time.sleep(12)
        stop.set()
        for t in threads:
            t.join()
        gaps = {table: round(max(b - a for a, b in zip(at, at[1:])), 1) for table, at in served.items()}
        print("longest time without a bystander's write, in seconds:", gaps)
        print(*logged(c, "falling silent|much slower|too large|panic")[:4], sep="\n")
        return max(gaps.values()) > 3
    return verdict


def fill(c):
    body = json.dumps({"TableName": "saves", "Item": {"pk": S("KEY"), "data": DATA}}, separators=(",", ":")).encode()
    for i in range(ITEMS):
        c.must("PutItem", body.replace(b"KEY", b"k%d" % i))
    time.sleep(3)


def case(control):
    with Cluster("--ceiling", "100000") as c:
        c.table("saves", budget=40000)
        fill(c)
        verdict = watch(c)
        if not control:  # so small a table is copied in 0.3 s. To stand for a large one, its store goes away once the copy has begun
            store = c.dir + "/c/backups"
            c.must("CreateBackup", {"TableName": "saves", "BackupName": "nightly"})
            while all("writing" in f for _, _, fs in os.walk(store + "/data") for f in fs):
                time.sleep(0.002)
            os.rename(store, store + ".away")
            open(store, "w").close()
            print("in the store:", [f for _, _, fs in os.walk(store + ".away") for f in fs])
            time.sleep(1)
        for _ in range(5):
            a = c.transact([{"Delete": {"TableName": "saves", "Key": {"pk": S(f"k{i}")}}} for i in range(ITEMS)])
            print("transaction:", a)
            if not a.refusal:
                break
            time.sleep(3)
        assert not a.refusal
        return verdict() or a.status != 200


if __name__ == "__main__":
    main(case)
