# D1300: a new control process without its mount let a waiting deletion go

**Found by** an independent check of [deletions that wait](../deleting-with-a-history.md). The restore had 50 of 100 acknowledged items.

**Cause.** Only the catalog knew that the store had been used. An empty one began a new history in the bare mount point, where the table had no first copy.

**Fix.** The partitions' marks show that too. If the catalog knows of no store, and no marked line has a manifest, shipping waits for the store's `USED`.

**Test.** `TestNoLineBeginsInABareMountPointThoughTheCatalogHasForgottenTheStore`.
