# D1043: a deleted index stopped a standby, and `promote` didn't say so

**Found by** an independent check. The source deleted an index, and stored an item that wouldn't have fitted it. The standby stopped, and `promote` opened it without a warning, with 0 of 501 items.

**Cause.** Indexes were only ever added. Only a gap or the stream's end marked a table stale.

**Fix.** An index that the source lacks is deleted, at once if it rejects an item. Every error that stops a table marks it stale, as does a start that finds its stream disabled.

**Test.** `TestAStandbyTakesItsSourcesShapeWhateverChanges`, in `e2e/backup/standby_test.go`. `TestWhatAStandbyLosesLaterIsNamed`, in `e2e/backup/standby_test.go`.
