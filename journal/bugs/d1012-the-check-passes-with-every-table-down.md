# D1012: `status --check` and `/replicatedz` passed with every table down

**Found by** an independent check of 0.5, in 3 runs of 3.

Control started from empty folders while none or one of six nodes was up. Every read failed, and both checks said that the next zone could be emptied. `status` also called a cluster healthy while it turned another one's nodes away.

**The cause.** Both counted the unhealthy partitions of the catalog's tables, and it had none. No evidence passed for good news.

**The fix.** Both now fail whenever control has a `Waiting` line of its own: it hasn't caught up, its roll call is open, nodes hold a table that it lacks, too few keepers are up, or it turns nodes away. `ClusterStatus.in_doubt` says so.

Failing on every `Waiting` line would have needed no new field, and worked through routers of 0.5. But locked items and a lack of room have such lines too, and neither should stop a rolling restart. A node that is down fails the check only while a partition names it, as before, or one dead machine would block all other work.

**Tests.** `TestNothingIsVouchedForWhileTheCatalogMayLackTables`, `TestCheckFailsWhileControlMayNotKnowEveryTable`.
