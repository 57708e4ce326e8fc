"""Adds point-in-time recovery to rig.records: its calls through boto3, and a check of restored tables against what their writers were told.

--plant=early, late or split spoils a restore on its way to the check."""
import boto3, struct
from botocore.config import Config
from botocore.exceptions import ClientError
from rig.records import *

QUICK = ["--ceiling", "5000", "--ship-every", "500ms"]
ACCOUNTS, GOLD = 4, 1000
SLACK = .002  # dates are whole milliseconds


def date(second): return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(second))


def shift_clock(process, seconds):
    """Does to one of our own children what shiftClock in e2e/promises does, which explains it."""
    symbols = subprocess.run(["go", "tool", "nm", "-size", BIN], capture_output=True, text=True, check=True).stdout
    start, size = re.search(r"(\w+) +(\d+) [Tt] time\.now(?:\.abi0)?\n", symbols).groups(); start = int(start, 16)
    with open(BIN, "rb") as program: program.seek(start - 0x400000); code = bytearray(program.read(int(size)))
    load_seconds = bytes.fromhex("488b442410"); load, detour = code.index(load_seconds), code.index(bytes.fromhex("48c7c0e4000000"))
    added = load_seconds + b"\x48\x05" + struct.pack("<i", seconds)
    code[detour:detour + len(added) + 5] = added + b"\xe9" + struct.pack("<i", load - detour - len(added))
    code[load:load + 5] = b"\xe9" + struct.pack("<i", detour - load - 5)
    process.send_signal(signal.SIGSTOP); time.sleep(.1)
    with open(f"/proc/{process.pid}/mem", "r+b", 0) as memory: memory.seek(start); memory.write(code)
    process.send_signal(signal.SIGCONT)


class Recovery:
    def __init__(s, c, key=(AK, SK), cluster=None):
        s.c, s.cluster, s.db = c, cluster, boto3.session.Session().client(
            "dynamodb", endpoint_url="http://" + c.addr["r0"], region_name="local", aws_access_key_id=key[0], aws_secret_access_key=key[1],
            config=Config(retries=dict(mode="standard", max_attempts=15), max_pool_connections=32))

    def turn(s, table, on=True, days=None):
        wanted = dict(PointInTimeRecoveryEnabled=on)
        if days: s.c.call("UpdateContinuousBackups", TableName=table, PointInTimeRecoverySpecification=dict(wanted, RecoveryPeriodInDays=days))  # Debian's boto3 knows no period
        else: s.db.update_continuous_backups(TableName=table, PointInTimeRecoverySpecification=wanted)

    def latest(s, table):
        at = s.db.describe_continuous_backups(TableName=table)["ContinuousBackupsDescription"]["PointInTimeRecoveryDescription"].get("LatestRestorableDateTime")
        return int(at.timestamp()) if at else 0

    def reach(s, *tables):
        """Returns a second that comes after all that has been done, once the tables can be restored to it."""
        second = int(time.time()) + 1
        for t in tables: until(lambda: s.latest(t) >= second, 180, t + " is restorable")
        return max(second, *(s.windows(t)[-1][0] for t in tables))

    def timelines(s, table):
        return [t for t in s.c.call("Heatsink.DescribeTimelines", _t=120, TableName=table)["Timelines"] if (t["Cluster"] == s.cluster if s.cluster else t["Own"])]

    def windows(s, table): return sorted((w["First"], w["Last"]) for t in s.timelines(table) for w in t["Windows"])

    def begin(s, table, second, name, **more):
        def attempt():
            try: return s.db.restore_table_to_point_in_time(SourceTableName=table, TargetTableName=name, RestoreDateTime=second, **more)
            except ClientError as e:
                if "Several clusters" in str(e) and s.cluster: return s.c.call("RestoreTableToPointInTime", SourceTableName=table, TargetTableName=name, RestoreDateTime=second, SourceCluster=s.cluster)
                if e.response["Error"]["Code"] != "LimitExceededException" and "is missing" not in str(e): raise
        return until(attempt, 240, "a restore's turn")

    def items(s, table, second):
        """Restores a table under another name, reads it, checks its indexes, and deletes it."""
        s.begin(table, second, name := f"{table}-{second}-{uuid.uuid4().hex[:4]}"); s.c.active(name, 300)
        items, d = until(lambda: [s.c.scan(name)], 120)[0], until(lambda: s.c.desc(name))
        for index in (d.get("GlobalSecondaryIndexes") or []) + (d.get("LocalSecondaryIndexes") or []):
            want = canon(i for i in items if all(k["AttributeName"] in i for k in index["KeySchema"]))
            until(lambda: canon(s.c.scan(name, IndexName=index["IndexName"])) == want, 120, name + "'s index has its items")
        s.c.call("DeleteTable", _t=120, TableName=name)
        return items


class Past(Ledger):
    """A ledger that also knows which changes were one transaction's."""

    def __init__(s, c):
        super().__init__(c); s.together, s.last, s.banks = collections.defaultdict(list), threading.local(), []

    def write(s, op, **body):
        s.last.token = body.get("ClientRequestToken")
        return super().write(op, **body)

    def note(s, table, key, new, sent, expired=False):
        before = len(s.changes[table, key]); super().note(table, key, new, sent, expired)
        if len(s.changes[table, key]) > before and not expired and s.last.token: s.together[s.last.token].append((table, key, before + 1))

    def open_accounts(s, tables):
        s.banks = tables
        for t in tables: s.c.fill(t, [dict(pk=S(f"gold{i}"), gold=N(GOLD)) for i in range(ACCOUNTS)])

    def pay(s):
        """Moves gold between accounts that all writers share, so that transactions meet each other's locks."""
        amount, places = random.randint(1, 99), random.sample([(t, f"gold{i}") for t in s.banks for i in range(ACCOUNTS)], 3)
        s.write("TransactWriteItems", ClientRequestToken=new_id(), TransactItems=[
            dict(Update=dict(TableName=t, Key=dict(pk=S(k)), UpdateExpression="ADD gold :n", ExpressionAttributeValues={":n": N(n)}))
            for (t, k), n in zip(places, (amount, amount, -2 * amount))])

    def stop(s):
        s.stopping = True
        for thread in s.threads: thread.join()
        for t in s.banks:
            for i in range(ACCOUNTS): s.write("DeleteItem", TableName=t, Key=dict(pk=S(f"gold{i}")))
        super().stop()

    def wrong_at(s, second, tables, with_gold=True):
        """Takes the items of some tables that were restored to one second."""
        wrong, fitting = [], {}
        if with_gold and s.banks and set(s.banks) <= set(tables):
            gold = [int(i["gold"]["N"]) for t in s.banks for i in tables[t] if "gold" in i]
            if (len(gold), sum(gold)) != (n := ACCOUNTS * len(s.banks), n * GOLD): wrong.append(f"{second}: {len(gold)} accounts have {sum(gold)} gold")
        for table, items in tables.items():
            got = {i["pk"]["S"]: i for i in items if "gold" not in i}
            for key in set(got) | {k for t, k in list(s.changes) if t == table}:
                changes = s.changes[table, key]; states = [None] + [c.new for c in changes]
                least = max([i + 1 for i, c in enumerate(changes) if c.acknowledged < second - SLACK], default=0)
                most = next((i for i, c in enumerate(changes) if c.sent > second + SLACK), len(changes))
                fitting[table, key] = [n for n in range(least, most + 1) if states[n] == got.get(key)]
                if not fitting[table, key]:
                    had = [(n, *(round(t - second, 3) for t in changes[n - 1][2:4])) for n in range(1, len(states)) if states[n] == got.get(key)]
                    wrong.append(f"{second}: {table} {key} must have {least} to {most} changes. It is as (change, sent, answered) {sorted(had, key=lambda h: abs(h[0] - least))[:2]}")
                counts["items checked"] += 1
        for token, parts in list(s.together.items()):
            parts = [(fitting[t, k], n) for t, k, n in parts if fitting.get((t, k))]
            if any(max(f) < n for f, n in parts) and any(min(f) >= n for f, n in parts): wrong.append(f"{second}: transaction {token} is split: {parts}")
        counts["seconds checked"] += 1
        return wrong


def restored(recovery, second, tables):
    """Returns the items of those tables that can be restored to a second."""
    tables = [t for t in tables if any(first <= second <= last for first, last in recovery.windows(t))]
    off = dict(early=-1, late=1, split=1).get(PLANT, 0)
    return {t: recovery.items(t, second + off * (PLANT != "split" or t == tables[0])) for t in tables}
