# D660: a merge ended a stream before an acknowledged transaction was in it

**How it showed.** It was found by reading, and then on real processes. Five transactions were acknowledged while their items in one partition were still locked, and cut links kept them so. The stream was disabled, and the partition was merged with its neighbour. The stream became `DISABLED`, the items were written, and none had a record.

**Cause.** A leader waits for its locks before it logs the settings that end its history. The neighbour had no locks, and logged them at once. A merge takes the later side's settings, so the locks came along without anybody having waited for them. Without a fault the window is a few milliseconds.

**The fix.** Two partitions merge only in one era, which the plan names.

- A side that has left that era ends its generation in place of its `PREPARE` or `FREEZE`, which calls the merge off as any other change does.
- A prepared side ignores settings of another era, and control sends them again.
- Whether a leader waits now goes by its settings. It went by whether it had filed anything, so an idle left side could log the end right behind a `COMMIT`.

**What it costs.** `MergePartitions` waits while a stream is being enabled, disabled or resharded. As for any merge that can't be made, it then times out with a 500 that blames control.

**Rejected.** The joined partition can't keep the earlier era, since a consumer may have seen the other side's shard end. Control can't hold merges back either, since one may be under way as the stream is disabled.

**Tests.** `TestAMergeEndsNoHistoryBeforeItsTransactions` disables the stream at each step of a merge, with the lock on either side. It fails without any one of the three parts. [`merge_while_disabling_loses_a_record.py`](../../e2e/scripts/streams/merge_while_disabling_loses_a_record.py) lost records on both sides before the fix, and none after.
