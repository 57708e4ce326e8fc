"""restore-all deletes items that were never due: a set has a table's items as they were at its start, and its time to live as it was at the table's turn.

While a set is busy with other tables, the owner moves every item's date a year ahead, and only then turns on time to live.
--control leaves out the one transaction, on another item, that makes the partition keep its old rows."""
from common import *
def run():
    c = Cluster(cflags=["--ceiling", "10000"], nflags=["--backup-rate", "1"]); queue_ahead(c); c.create("passes", budget=2000)
    dated = lambda days: [dict(pk=S(i), until=N(int(time.time()) + days * 86400)) for i in range(100)]
    c.fill("passes", dated(-1)); id = c.call("Heatsink.CreateBackupSet", BackupName="nightly")["SetId"]; time.sleep(3)
    if not CONTROL: c.call("TransactWriteItems", TransactItems=[dict(Put=dict(TableName=t, Item=dict(pk=S("other")))) for t in ["passes"] + sorted(f"aa{i}" for i in range(110))[:50]])
    c.fill("passes", dated(365)); c.call("UpdateTimeToLive", TableName="passes", TimeToLiveSpecification=dict(AttributeName="until", Enabled=True))
    assert not c.call("ListBackups", TableName="passes")["BackupSummaries"], "the table's turn came too soon"
    assert until(lambda: set_ended(c, id), 120) == "AVAILABLE"
    d = Cluster(backups=c.backups, cflags=["--ceiling", "10000"]); rc, out = d.cli("restore-all", id, t=120); assert rc == 0, out
    time.sleep(8); live, restored = [sum("until" in i for i in x.scan("passes")) for x in (c, d)]
    log(f"the source has {live} passes, and the restored table {restored}"); assert live == 100; return restored < 100
main(run)
