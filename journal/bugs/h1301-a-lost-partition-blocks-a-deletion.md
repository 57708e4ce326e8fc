# H1301: a table with recovery and a lost partition could not be deleted

**Found by** an independent check of [deletions that wait](../deleting-with-a-history.md), which had caused it. The runbook says to delete such a table and restore it, and it stayed `DELETING` even after `declare-lost`.

**Cause.** The table waited for every partition to log that it was closed.

**Fix.** It is let go once a partition is beyond repair [by an operator's word](d1305-empty-folders-end-a-deletion.md). No later time could become restorable anyway, since that takes every partition.

**Test.** `TestADeletionDoesNotWaitForTheHistoryOfALostPartition`.
