# H190: after a false start, control can wait for nodes that had been removed

**Found by** an independent tester of fixes, at `2c5aa3fd`. It came with that part of [D199](d199-running-router-believes-a-new-cluster.md)'s fix.

**How it showed.** An emptied catalog took three empty nodes for a new cluster. The first old node to report had been down while two others were removed. With every real node back, `CreateTable` failed, and named the removed ones, in 5 runs of 5: `e2e/scripts/catalog/second_roll_call_waits_for_removed_nodes.py none stale`.

**Cause.** That node's list introduces them, a later version of the earlier escrow never takes them out, and the second roll call waits for them.

**It is open.** No fix has been tried. The change stays, since without it live tables were denied and read as empty, while one `declare-lost` ends this wait, and `status` names that step.
`TestASecondRollCallWaitsForNoRemovedNode` is marked as expected to fail.
