# H84: one transaction of deletes during a backup stopped its partition

**Found by** an independent tester of [backups' cuts](../backup-cuts.md), before those were released.

**How it showed.** Under a very high ceiling, one transaction deleted 86 items of 400 KB while their table was being copied. The partition then refused every write until its nodes were restarted.

**Cause.** The old rows were added to the log entry after its size had been checked. The design had reckoned 100 items at 400 KB, which fits a link's 64 MiB. But a list of empty strings is stored in twice its size, so the entry could not be replicated.

**Fix.** The check counts the old rows. A step that is too large with them is sent back, and its router prepares the items one by one. An entry of combined writes counts them too.

**What is left.** Such a transaction pays its partition's ceiling for both attempts, so during a backup it can be throttled under a ceiling that would otherwise just serve it. That takes over 16 MiB of old and new rows in one partition. `TestATransactionThatJustFitsItsCeilingIsServedDuringABackup` is marked for it.

**Test.** `TestAStepWhoseOldRowsWouldNotFitOneEntryIsSentBack` (`internal/node/partition`).
