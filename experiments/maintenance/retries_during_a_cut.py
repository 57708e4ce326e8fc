"""Writes of every kind are retried while a set keeps its cut, and again after that has been restored. Each must get its first answer, and apply once. --plant=id changes the last IDs."""
from common import *
def run():
    c = Cluster(cflags=["--ceiling", "10000"], nflags=["--backup-rate", "1"]); queue_ahead(c)
    for t in ("yyy", "zzz"): c.create(t, budget=4000, tags={"heatsink:partitions": "3", "heatsink:combine-writes": "on"})
    c.call("Heatsink.PrepareTable", TableName="zzz", KeyPrefixes=["hot"], Until=int(time.time()) + 900)
    add = lambda t, k, **more: dict(TableName=t, Key=dict(pk=S(k)), UpdateExpression="ADD n :o", ExpressionAttributeValues={":o": N(1)}, **more)
    fails, calls = dict(ConditionExpression="attribute_exists(z)"), []
    for i in range(20):
        tx = lambda *a: ("TransactWriteItems", dict(TransactItems=[dict(Update=x) for x in a]))
        calls += [("UpdateItem", add("zzz", k, ReturnValues="ALL_NEW")) for k in ("hot", "hot", f"u{i}")] + [("UpdateItem", add("yyy", f"f{i}", **fails)),
            tx(add("yyy", f"t{i}"), add("zzz", "hot")), tx(add("yyy", f"s{i}")), tx(add("yyy", f"c{i}"), add("zzz", f"c{i}", **fails)), tx(add("zzz", f"d{i}"), add("yyy", f"d{i}", **fails))]
    send = lambda x, tag="": pmap(lambda i: outcome(x, calls[i][0], _id=f"call{tag}{i}", _t=5, **calls[i][1]), range(len(calls)))
    read = lambda x: [canon(i for i in x.scan(t) if "n" in i) for t in ("yyy", "zzz")]
    first, items = send(c), read(c); id = c.call("Heatsink.CreateBackupSet", BackupName="nightly")["SetId"]; time.sleep(3)
    c.call("TransactWriteItems", TransactItems=[dict(Put=dict(TableName=t, Item=dict(pk=S(f"other{i}")))) for i, t in enumerate(["yyy", "zzz"] * 20 + sorted(f"aa{i}" for i in range(110))[:50])])
    during = send(c); assert not c.call("ListBackups", TableName="yyy")["BackupSummaries"], "the table's turn came too soon"
    until(lambda: set_ended(c, id), 120); d = Cluster(backups=c.backups, cflags=["--ceiling", "10000"]); assert d.cli("restore-all", id, t=120)[0] == 0
    wrong = [x for x in zip(first, during, send(d, PLANT), calls) if len(set(x[:3])) > 1]; log(len(wrong), "answers differ", wrong[:2]); return wrong or read(d) != items
main(run)
