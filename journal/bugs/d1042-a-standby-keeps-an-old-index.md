# D1042: a standby served an index's old definition

**Found by** an independent check. The source deleted an index and made it again with another key. The standby kept the old one in silence, and any restart refused the table.

**Cause.** Indexes were found by name, and only ever added.

**Fix.** Indexes are [compared by their definitions](../reconciling-a-standby.md), and one that differs is deleted and made again.

**Test.** `TestAStandbyTakesItsSourcesShapeWhateverChanges`, in `e2e/backup/standby_test.go`.
