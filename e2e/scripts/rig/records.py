"""Adds DynamoDB Streams to rig.machines: writers that know what they have changed, consumers, and a check of the one against the other.

--plant=lose, double, swap or alter does that to one record on its way to the check."""
from rig.machines import *

VIEWS = "NEW_AND_OLD_IMAGES", "NEW_IMAGE", "OLD_IMAGE", "KEYS_ONLY"
FOREVER = float("inf")
Change = collections.namedtuple("Change", "old new sent acknowledged expired", defaults=[False])
counts = collections.Counter()


def specification(view): return dict(StreamEnabled=True, StreamViewType=view) if view else dict(StreamEnabled=False)
def ask(c, op, _t=120, **body):
    """Calls DynamoDB Streams through any router, and repeats the call while it is told to."""
    end = time.time() + _t
    while True:
        try: return c.once("DynamoDBStreams_20120810." + op, body, r=random.choice(c.routers))
        except Err as e:
            counts[f"{op} {e.type}"] += 1
            if time.time() > end or e.status == 400 and e.type != "LimitExceededException": raise
        time.sleep(.05)


class Stream:
    """What was sent after `surely[0]` and acknowledged before `surely[1]` must be in it. What ended before `perhaps[0]`, or began after `perhaps[1]`, must not."""

    def __init__(s, c, table, asked=0):
        d = c.desc(table)
        s.c, s.table, s.arn, s.view = c, table, d["LatestStreamArn"], d["StreamSpecification"]["StreamViewType"]
        s.reaches("ENABLED")
        s.surely, s.perhaps = [time.time(), FOREVER], [asked, FOREVER]

    @classmethod
    def create(cls, c, table, view=VIEWS[0], **more):
        c.create(table, StreamSpecification=specification(view), **more)
        return cls(c, table)

    @classmethod
    def enable(cls, c, table, view=VIEWS[0]):
        asked = time.time()
        until(lambda: c.call("UpdateTable", _t=120, TableName=table, StreamSpecification=specification(view)))  # an old catalog may think the last one is still DISABLING
        return cls(c, table, asked)

    def disable(s):
        s.surely[1] = time.time()
        s.c.call("UpdateTable", _t=120, TableName=s.table, StreamSpecification=specification(None))
        s.reaches("DISABLED")
        s.perhaps[1] = time.time()

    def describe(s, **more): return ask(s.c, "DescribeStream", StreamArn=s.arn, **more)["StreamDescription"]
    def reaches(s, status): until(lambda: s.describe()["StreamStatus"] == status, 120, f"{s.arn} is {status}")
    def seek(s, shard, kind, **more): return ask(s.c, "GetShardIterator", StreamArn=s.arn, ShardId=shard, ShardIteratorType=kind, **more)["ShardIterator"]

    def shards(s):
        shards, more = [], {}
        while True:
            d = s.describe(**more); shards += d["Shards"]
            if "LastEvaluatedShardId" not in d: return shards
            more = dict(ExclusiveStartShardId=d["LastEvaluatedShardId"])


class Consumer:
    """Reads a whole stream, parents before children. A fickle one varies its pages, and often begins again from a sequence number."""

    def __init__(s, stream, fickle=False):
        s.stream, s.fickle, s.records, s.by_shard, s.iterators, s.listed = stream, fickle, [], {}, {}, 0

    def round(s):
        """Reads a page of each shard that may be read, and reports whether there may be more."""
        if time.time() > s.listed + 1 or not s.fickle: s.shards, s.listed = s.stream.shards(), time.time()
        more = False
        for shard in s.shards:
            id, parent = shard["ShardId"], shard.get("ParentShardId")
            if s.iterators.get(id, "") is None or parent and s.iterators.get(parent, "") is not None: continue
            got = s.by_shard.setdefault(id, [])
            if id not in s.iterators: s.iterators[id] = s.stream.seek(id, "TRIM_HORIZON")
            elif s.fickle and got and random.random() < .1: s.iterators[id] = s.stream.seek(id, "AFTER_SEQUENCE_NUMBER", SequenceNumber=got[-1]["dynamodb"]["SequenceNumber"])
            limit = random.choice([1, 2, 7, 100, 1000, 1000]) if s.fickle else 1000
            page = ask(s.stream.c, "GetRecords", ShardIterator=s.iterators[id], Limit=limit)
            assert len(page["Records"]) <= limit
            got += page["Records"]; s.records += page["Records"]; s.iterators[id] = page.get("NextShardIterator")
            more = more or bool(page["Records"]) or s.iterators[id] is None
        return more

    def catch_up(s):
        s.fickle = False
        while s.round(): pass
        return s

    def follow(s):
        def loop():
            while not s.stopping:
                if not s.round(): time.sleep(.05)
        s.stopping, s.fickle = False, True
        s.thread = bg(loop)
        return s

    def finish(s):
        s.stopping = True; s.thread.join()
        return s.catch_up()


class Ledger:
    """Every acknowledged change, by table and key. A write is repeated under its ID until it has an answer, so none is in doubt."""

    def __init__(s, c):
        s.c, s.changes, s.turns, s.stopping, s.threads = c, collections.defaultdict(list), collections.defaultdict(list), False, []

    def item(s, table, key):
        changes = s.changes[table, key]
        return changes[-1].new if changes else None

    def note(s, table, key, new, sent, expired=False):
        if new != s.item(table, key): s.changes[table, key].append(Change(s.item(table, key), new, sent, time.time(), expired))

    def write(s, op, **body):
        """Returns None if a condition failed. One write in ten is sent again after its answer."""
        id = body.get("ClientRequestToken") or uuid.uuid4().hex
        for _ in range(1 + (op != "BatchWriteItem" and random.random() < .1)):
            end = time.time() + 240
            while True:
                try: answer = s.c.once(op, body, id, random.choice(s.c.routers))
                except Err as e:
                    counts[f"{op} {e.type}"] += 1
                    if e.type == "ConditionalCheckFailedException" or e.type == "TransactionCanceledException" and "ConditionalCheckFailed" in str(e): answer = None
                    elif time.time() > end or e.type in ("ValidationException", "IdempotentParameterMismatchException", "ResourceNotFoundException"): raise
                    else: time.sleep(.05); continue
                if not (answer and answer.get("UnprocessedItems")): break
                body = dict(RequestItems=answer["UnprocessedItems"]); time.sleep(.05)
        counts[op] += 1
        return answer

    def put(s, table, key, size=0):
        item, sent = fresh(key, size), time.time()
        s.write("PutItem", TableName=table, Item=item); s.note(table, key, item, sent)

    def action(s, table, key, large):
        """Returns a write of any kind, as a transaction has it, and the item that it would leave."""
        old, at, kind = s.item(table, key), dict(TableName=table, Key=dict(pk=S(key))), random.random()
        if kind < .15: return "Delete", at, None
        if kind < .25 and old: return "Put", dict(TableName=table, Item=dict(reversed(old.items()))), old
        if kind < .6:
            w = S(uuid.uuid4().hex[:random.randint(4, 32)])
            return "Update", dict(at, UpdateExpression="SET w = :w", ExpressionAttributeValues={":w": w}), dict(old or at["Key"], w=w)
        new = fresh(key, random.choice([large, large // 9]) if random.random() < .02 else random.randrange(200))
        return "Put", dict(TableName=table, Item=new), new

    def mix(s, name, tables, large=0, transactions=.25):
        """One step of a writer that has keys of its own in each table."""
        places = random.sample([(t, f"{name}-{i}") for t in tables for i in range(6)], random.randint(2, 5))
        actions, kind, fails, sent = [s.action(*p, large) for p in places], random.random(), random.random() < .1, time.time()
        if kind < .1:
            batch, fails = collections.defaultdict(list), False
            for (table, key), (_, _, new) in zip(places, actions):
                batch[table].append({"PutRequest": {"Item": new}} if new else {"DeleteRequest": {"Key": dict(pk=S(key))}})
            answer = s.write("BatchWriteItem", RequestItems=batch)
        else:
            if fails: actions[0][1]["ConditionExpression"] = "attribute_exists(nothing)"
            if kind < .1 + transactions: answer = s.write("TransactWriteItems", ClientRequestToken=new_id(), TransactItems=[{op: body} for op, body, _ in actions])
            else: answer, places = s.write(actions[0][0] + "Item", **actions[0][1]), places[:1]
        assert (answer is None) == fails, (answer, actions)
        for place, (_, _, new) in zip(places, actions):
            if not fails: s.note(*place, new, sent)

    def sign_up(s, table, key):
        """Adds one to a counter that many share. Its answer tells its turn."""
        w, sent = S(uuid.uuid4().hex[:8]), time.time()
        answer = s.write("UpdateItem", TableName=table, Key=dict(pk=S(key)), UpdateExpression="ADD n :one SET w = :w", ExpressionAttributeValues={":one": N(1), ":w": w}, ReturnValues="UPDATED_NEW")
        s.turns[table, key].append((int(answer["Attributes"]["n"]["N"]), w, sent, time.time()))

    def put_expiring(s, table, key):
        """The answer tells whether the last item had expired."""
        item, sent = dict(fresh(key, 50), ttl=N(int(time.time()) - 60)), time.time()
        if "Attributes" not in s.write("PutItem", TableName=table, Item=item, ReturnValues="ALL_OLD"): s.expired(table, key)
        s.note(table, key, item, sent)

    def expired(s, table, key):
        if s.item(table, key): s.note(table, key, None, s.changes[table, key][-1].sent, True)

    def keep(s, step, pause=0):
        def loop():
            while not s.stopping: step(); time.sleep(pause)
        s.threads.append(bg(loop))

    def stop(s):
        """Ends the writers, and waits until no item is locked or due to expire. The tables must then be as the ledger says."""
        s.stopping = True
        for thread in s.threads: thread.join()
        for (table, key), turns in s.turns.items():
            items = [None] + [dict(pk=S(key), n=N(n), w=w) for n, w, _, _ in sorted(turns, key=lambda t: t[0])]
            s.changes[table, key] = [Change(items[n - 1], items[n], *when) for n, _, *when in sorted(turns, key=lambda t: t[0])]
        for table in {t for t, _ in s.changes}:
            items = until(lambda: (found := s.c.scan(table), ) if not any("ttl" in i for i in s.c.scan(table)) else None, 180, "expiry")[0]
            for t, key in list(s.changes):
                if t == table and "ttl" in (s.item(t, key) or {}): s.expired(t, key)
            assert canon(items) == canon(s.item(*at) for at in s.changes if at[0] == table and s.item(*at)), table + " is not as its writers were told"
        s.stopping, s.threads = False, []

    def check(s, consumer):
        """Returns what is wrong with the records of a consumer that has caught up."""
        stream, wrong, by_key = consumer.stream, [], collections.defaultdict(list)
        for id, records in consumer.by_shard.items():
            for a, b in zip(records, records[1:]):
                a, b = a["dynamodb"], b["dynamodb"]
                if int(a["SequenceNumber"]) >= int(b["SequenceNumber"]) or a["ApproximateCreationDateTime"] > b["ApproximateCreationDateTime"]: wrong.append(f"{id} goes back: {a} {b}"[:600])
        if len({r["eventID"] for r in consumer.records}) < len(consumer.records): wrong.append("two records have one eventID")
        for r in consumer.records:
            d = r["dynamodb"]
            if not T0 - 2 < d["ApproximateCreationDateTime"] < time.time() + 1: wrong.append(f"a wrong date: {d}"[:300])
            by_key[d["Keys"]["pk"]["S"]].append((r["eventName"], d.get("OldImage"), d.get("NewImage"), "userIdentity" in r))
        if PLANT and stream.view == VIEWS[0]: plant(max(by_key.values(), key=len))
        for key in {k for t, k in s.changes if t == stream.table} | set(by_key):
            changes, got = s.changes[stream.table, key], by_key[key]
            want = [("MODIFY" if c.old and c.new else "INSERT" if c.new else "REMOVE", c.old if "OLD" in stream.view else None, c.new if "NEW" in stream.view else None, c.expired) for c in changes]
            must = [i for i, c in enumerate(changes) if stream.surely[0] < c.sent and c.acknowledged < stream.surely[1]]
            may = [i for i, c in enumerate(changes) if stream.perhaps[0] < c.acknowledged + LATE and c.sent < stream.perhaps[1]]
            if (got or must) and not any(want[i:i + len(got)] == got and i + len(got) - 1 <= may[-1] and (not must or i <= must[0] and must[-1] < i + len(got)) for i in may):
                wrong.append(f"{stream.table} {key}: {len(got)} records, for {len(must)} to {len(may)} changes; " + first_difference(want[(must or may or [0])[0]:], got))
        counts["records checked"] += len(consumer.records); counts["records of expiry"] += sum("userIdentity" in r for r in consumer.records)
        return wrong

    def check_all(s, live):
        """Checks consumers that have followed their streams, and that a new one reads the same."""
        wrong = []
        for consumer in live:
            wrong += s.check(consumer.finish())
            if Consumer(consumer.stream).catch_up().by_shard != consumer.by_shard: wrong.append(consumer.stream.arn + " reads differently the second time")
        log(dict(sorted(counts.items())))
        for line in wrong[:12]: log("WRONG", line)
        return wrong


LATE = 30  # a transaction's items may be written some time after its answer, and so fall into a stream that was enabled meanwhile


def fresh(key, size): return dict(pk=S(key), w=S(uuid.uuid4().hex[:8]), pad=S(os.urandom(size // 2).hex()))


def first_difference(want, got):
    i = next((i for i, (a, b) in enumerate(zip(want, got)) if a != b), min(len(want), len(got)))
    return f"number {i} is {str(got[i:i + 1])[:300]}, not {str(want[i:i + 1])[:300]}"


def plant(records):
    i = next(i for i in range(len(records) // 2, len(records) - 1) if records[i] != records[i + 1])
    a, b = records[i:i + 2]
    records[i:i + 2] = dict(lose=[b], double=[a, a, b], swap=[b, a], alter=[a[:1] + b[1:], b])[PLANT]
