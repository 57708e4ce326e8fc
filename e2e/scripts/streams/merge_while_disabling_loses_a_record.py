"""A transaction is acknowledged while its item in one partition is still locked. The stream is then disabled, which that partition puts off
and its neighbour doesn't, and the two are merged. The stream must still have the item's record.

--right locks items of the second partition. --control merges nothing."""
import base64
from rig.records import *


def run():
    c = Site(nodes=6, routers=2); ledger = Ledger(c); near, far = ["n0", "n1", "n2"], ["n3", "n4", "n5"]
    # A transaction is decided in the table with the larger ID, which an iterator begins with.
    stream, other = sorted((Stream.create(c, t, budget=100) for t in ("one", "two")), key=lambda s: base64.urlsafe_b64decode(s.seek(s.shards()[0]["ShardId"], "TRIM_HORIZON")[:12]))
    gold, bank = stream.table, other.table

    def place(table, nodes):
        p, want = c.parts(table)[0], {c.addr[n] for n in nodes}
        for source, target in zip(set(p["Replicas"]) - want, want - set(p["Replicas"])): outcome(c, "Heatsink.MovePartition", TableName=table, PartitionId=p["Id"], From=source, To=target)
        return set(p["Replicas"]) == want and p["Healthy"]
    until(lambda: place(gold, near) and place(bank, far), 120, "the tables are apart")
    c.call("Heatsink.SplitPartition", TableName=gold, AtHash="8" + "0" * 15)
    keys = [f"k{i}" for i in range(60)]
    places = c.call("Heatsink.LocateKeys", TableName=gold, Keys=[dict(pk=S(k)) for k in keys])["Locations"]
    keys = [k for k, at in zip(keys, places) if (at["Hash"] < "8") != ("--right" in sys.argv)][:6]
    for table in (gold, bank): c.once("GetItem", dict(TableName=table, Key=dict(pk=S(0))), r="r1")

    def transact(key):
        item, sent = fresh(key, 0), time.time()
        puts = [{"Put": dict(TableName=gold, Item=item)}, {"Put": dict(TableName=bank, Item=item)}]
        ledger.write("TransactWriteItems", ClientRequestToken=new_id(), TransactItems=puts); ledger.note(gold, key, item, sent)

    # They lock their gold, and wait for the bank. By the time they are decided, nobody who knows of it can reach the gold.
    c.routers = ["r1"]
    for n in far: c.p[n].send_signal(signal.SIGSTOP)
    for key in keys: ledger.threads.append(bg(transact, key))
    time.sleep(.3)
    for n in near: c.cut(n, "r1", *far)
    for n in far: c.p[n].send_signal(signal.SIGCONT)
    until(lambda: any(ledger.changes.values()), 30, "a transaction is acknowledged"); time.sleep(.3)
    log(len(ledger.changes), "of", len(keys), "transactions are acknowledged")
    c.routers = ["r0"]
    disabling = bg(stream.disable); time.sleep(2)
    if not CONTROL: log("merge:", outcome(c, "Heatsink.MergePartitions", _t=3, TableName=gold, AtHash="8" + "0" * 15))
    log(stream.describe()["StreamStatus"])
    c.mend(); disabling.join(); ledger.stop()
    return ledger.check_all([Consumer(stream).follow()])


main(run)
