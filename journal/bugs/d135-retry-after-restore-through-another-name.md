# D135: a retry applied twice after a restore through another name

**Found by** an independent tester of the fix for [D102](d102-retries-refused-after-restore.md). Release 0.3 has it too.

**How it showed.** A table was restored under a second name, backed up, and restored under the first. Ten retries of its last writes all applied again, in a new cluster, or if the deleted table had had too many writes to list.

**Cause.** A restore under another name loads no request IDs. Only writes that control had listed one by one were then refused.

**Fix.** Such a table is treated like one from a backup of 0.2: it refuses retries for up to 25 minutes after the first backup ended, and in a new cluster all writes for up to 15. It refuses nothing if that backup held no recent writes. It refuses more than it needs to ([H87](h87-restore-to-first-name-refuses-new-writes.md)).

The first fix looked only at the backup that a table came from, and so missed a way back through three restores. A table now carries its former names: the last 16, and any that was written in the last 41 minutes (level 4). Each has the date of the last UUIDv7 that its table had forgotten.

**Cost.** H87, and a few dozen bytes of a table's description for each name. Release 0.3 refuses a backup that has such names, so a table that has had only one other leaves that out once it is 41 minutes old.

**Tests.** `TestItemsThatComeBackToTheirFirstNameTakeNoRetryAgain` and `TestItemsRememberTheirFirstNameThroughAChainOfRestores` (`internal/control/controller`).

**Since then.** [Request IDs now travel with their items](../restored-tables.md), which replaced that rule and its tests.
