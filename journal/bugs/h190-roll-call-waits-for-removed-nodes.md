# H190: after a false start, control can wait for nodes that had been removed

**Found by** an independent tester of fixes, at `2c5aa3fd`. It came with that part of [D199](d199-running-router-believes-a-new-cluster.md)'s fix.

**How it showed.** An emptied catalog took three empty nodes for a new cluster. The first old node to report had been down while two others were removed. With every real node back, `CreateTable` failed, and named the removed ones, in 5 runs of 5: `e2e/scripts/catalog/empty_catalog_waits_for_no_removed_node.py none stale`.

**Cause.** That node's list introduces them, a later version of the earlier escrow never takes them out, and the second roll call waits for them.

**It is fixed**, with its cause: [an operator founds a cluster](../founding.md), so there is no false start and no second roll call. The script is now `e2e/scripts/catalog/empty_catalog_waits_for_no_removed_node.py`, and `TestAnEmptyCatalogWaitsForNoRemovedNode` runs it, unmarked.
