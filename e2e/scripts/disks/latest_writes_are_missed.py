"""A node keeps its latest writes apart from its tree. Each client knows what its own keys hold, and reads them in every way straight
after each write, while partitions split, merge and move, tables are backed up, and nodes crash or lose their disks.
Some items expire: none may go early, and all must go in the end.
--control: no faults. --plant: one write is forgotten. ROUNDS=n: how many faults.
With HEATSINK_OLD, the cluster begins on that release, and each round also moves one process to the other."""
from rig.machines import *

ROUNDS, TABLE = int(os.environ.get("ROUNDS", 6)), "items"
wrong, counts = [], collections.Counter()


class Owner:
    def __init__(s, c, name): s.c, s.keys, s.lock = c, {f"{name}-{i}": {} for i in range(12)}, threading.Lock()
    def call(s, op, **body):
        counts[op] += 1
        return s.c.call(op, _t=120, **body)

    def item(s, pk, sk):
        size = random.choice([10] * 20 + [3000] * 4) if random.random() > .004 else 190000
        item = dict(pk=S(pk), sk=S(sk), rank=S(random.randrange(10)), v=S(os.urandom(size // 2).hex()))
        if random.random() < .6: item["ttl"] = N(int(time.time()) + random.choice((-5, 1, 3, 8, 10 ** 6, 10 ** 6)))
        return item

    def write(s):
        places = list({(random.choice(list(s.keys)), "%02d" % random.randrange(60)) for _ in range(random.choice((1, 1, 4, 20)))})
        items = {at: s.item(*at) if random.random() < .8 else None for at in places}
        key = lambda at: dict(pk=S(at[0]), sk=S(at[1]))
        if len(items) == 1 and items[places[0]]: s.call("PutItem", TableName=TABLE, Item=items[places[0]])
        elif len(items) == 1: s.call("DeleteItem", TableName=TABLE, Key=key(places[0]))
        elif len(items) <= 4:
            actions = [dict(Put=dict(TableName=TABLE, Item=i)) if i else dict(Delete=dict(TableName=TABLE, Key=key(at))) for at, i in items.items()]
            try: s.call("TransactWriteItems", TransactItems=actions)
            except Err as e:
                if e.type != "TransactionCanceledException": raise
                return places[0][0]
        else:
            left = {TABLE: [dict(PutRequest=dict(Item=i)) if i else dict(DeleteRequest=dict(Key=key(at))) for at, i in items.items()]}
            while left := s.call("BatchWriteItem", RequestItems=left).get("UnprocessedItems"): time.sleep(.05)
        for (pk, sk), item in items.items():
            if item: s.keys[pk][sk] = item
            else: s.keys[pk].pop(sk, None)
        return places[0][0]

    def query(s, pk):
        low, high = sorted("%02d" % random.randrange(-20, 80) for _ in range(2))
        forward, indexed = random.random() < .5, random.random() < .3
        ask = dict(TableName=TABLE, ConsistentRead=True, ScanIndexForward=forward, Limit=random.choice((7, 100)))
        if indexed: ask.update(IndexName="by-rank", KeyConditionExpression="pk = :p", ExpressionAttributeValues={":p": S(pk)})
        else: ask.update(KeyConditionExpression="pk = :p AND sk BETWEEN :l AND :h", ExpressionAttributeValues={":p": S(pk), ":l": S(low), ":h": S(high)})
        found = []
        while True:
            page = s.call("Query", **ask)
            found += page["Items"]
            if "LastEvaluatedKey" not in page: break
            ask["ExclusiveStartKey"] = page["LastEvaluatedKey"]
        order = [i["rank" if indexed else "sk"]["S"] for i in found]
        if order != sorted(order, reverse=not forward): wrong.append(("order", pk, order))
        compare("a query", found, [i for sk, i in s.keys[pk].items() if indexed or low <= sk <= high])

    def work(s, stop):
        while not stop.wait(.02):
            with s.lock: s.query(s.write())


def due(item): return "ttl" in item and int(item["ttl"]["N"]) < time.time()
def place(item): return item["pk"]["S"], item["sk"]["S"]


def compare(what, found, written):
    by_place, written = {place(i): i for i in found}, {place(i): i for i in written}
    bad = [at for at, i in by_place.items() if written.get(at) != i] + [at for at, i in written.items() if at not in by_place and not due(i)]
    if bad or len(by_place) < len(found):
        wrong.append((what, len(bad), bad[:3]))
        log("WRONG", wrong[-1])


def everything(owners): return [i for o in owners for items in o.keys.values() for i in items.values()]


def back_up(c, owners):
    """The backup begins within milliseconds of the last writes."""
    for o in owners: o.lock.acquire()
    written, arn = everything(owners), c.backup(TABLE)
    for o in owners: o.lock.release()
    c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName="copy")
    c.active("copy", 180)
    compare("a backup", c.scan("copy"), written)
    c.drop("copy")


def crash(c, names):
    for n in names: c.kill(n)
    for n in names: c.start(n)
    c.ready(*names)


def lose_disk(c, _):
    c.check(180)
    n = random.choice(c.named("n"))
    c.kill(n); c.wipe(n); c.reboot(n); c.ready(n); c.check(180)


def merge(c, _):
    if len(parts := c.parts(TABLE)) > 1: counts["merge: %s" % c.cli("merge", TABLE, "--at", random.choice(parts[1:])["FirstHash"])[0]] += 1


def split(c, owners): counts["split: %s" % c.cli("split", TABLE, "--around", random.choice(list(random.choice(owners).keys)))[0]] += 1


FAULTS = [split, lambda c, _: crash(c, c.named("n")), back_up, merge, lose_disk, lambda c, _: crash(c, random.sample(c.named("n"), 1))]


def run():
    c = Site(nodes=4, bin=OLD or BIN, cflags=["--ceiling", "5000"])
    index = dict(IndexName="by-rank", KeySchema=ks("pk", "rank"), Projection=dict(ProjectionType="ALL"))
    c.create(TABLE, sk=True, budget=5000, attrs=["rank"], LocalSecondaryIndexes=[index])
    c.call("UpdateTimeToLive", TableName=TABLE, TimeToLiveSpecification=dict(AttributeName="ttl", Enabled=True))
    owners, stop = [Owner(c, i) for i in range(8)], threading.Event()
    threads = [bg(o.work, stop) for o in owners]
    for i in range(ROUNDS):
        time.sleep(1.5)
        if OLD:
            n = random.choice(list(c.argv))
            c.stop(n, random.choice((signal.SIGTERM, signal.SIGKILL))); c.start(n, OLD if c.runs[n] == BIN and random.random() < .4 else BIN); c.ready(n)
        if not CONTROL: FAULTS[i % len(FAULTS)](c, owners)
    time.sleep(10)  # a new leader reads every expiry entry, which would hide any that the last one had lost track of
    stop.set()
    for thread in threads: thread.join()
    written = everything(owners)
    if PLANT: written.remove(next(i for i in written if not due(i) and "ttl" not in i))
    compare("the scan", c.scan(TABLE), written)
    staying = sum(int(i.get("ttl", N(2 ** 40))["N"]) > time.time() + 1000 for i in written)
    if not poll(lambda: len(c.scan(TABLE)) <= staying + bool(PLANT), 120, 1): wrong.append(("not expired", len(c.scan(TABLE)) - staying))
    compare("the last scan", c.scan(TABLE), written)
    if OLD: c.bin = BIN; roll(c, BIN); c.insist("upgrade", "--finish")
    c.check(180)
    if (compared := c.cli("compare", "--secrets", "secrets", c.addr["c0"], t=180))[0]: wrong.append(compared)
    races = [n for n in c.argv if "DATA RACE" in c.logs(n)]
    log(dict(counts), len(written), "items;", len(wrong), "wrong:", wrong[:5], dead(c), races)
    return wrong or dead(c) or races


main(run)
