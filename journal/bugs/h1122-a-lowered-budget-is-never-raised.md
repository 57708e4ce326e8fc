# H1122: one large item stopped a standby whose source had lowered its budget

**Found by** an independent check. The item was refused as too large for the budget, and the table stopped.

**Cause.** The follower's own budget passed for an operator's once it was above the source's, so it wasn't raised.

**Fix.** Every budget of a followed table is the follower's. An item that is too large raises it, and is tried for two minutes.

**Test.** `TestNoSettingOfAStandbyKeepsOutItsSourcesItems`, in `e2e/backup/standby_test.go`.
