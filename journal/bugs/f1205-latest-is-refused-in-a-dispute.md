# F1205: in a dispute the latest time was refused too, and refusals were 500s

**Found by** an independent check of [one clock for writes](../one-clock-for-writes.md), on real processes.

A router looks a restore point up, and control does so again. The first answer had lost "latest", so the second lookup saw a second in doubt. And any `Unavailable` in a call that changes something became "may or may not have been made", also for a restore that waited for a deletion.

**Fix.** The point keeps "latest", and names its table's ID. A failed lookup has changed nothing, so it gets a 503. So does an export's time in a dispute, if that was the router's only try at control. After several tries it is still a 500, since an earlier one may have begun the export.

**Tests.** `TestADeletedTablesLatestRestoreHasAllItsWritesThoughTheirSecondsAreRefused`, `TestARestoreWhosePointIsUnavailableIsRefused`
