# H5: a read that was under way when its replica yielded ended the process

**How it showed.** A leader hands out a read, and its disk takes seconds over it. Meanwhile it is deposed, misses a split, and [gives up its data](../missed-splits.md).
When the read came back, the node died of a nil pointer.

**Cause.** `holding.lasts` took any group that isn't retired to have a state. Since replicas can yield, that is false. A backup's `SnapshotItems` assumed the same, though no way to reach that was found.

**Fix.** Both ask whether the group holds a range. A holding also names the very hold that the job began under, so it doesn't come back to life if the replica is refilled
at the same generation, after the read has seen an empty range. That last case was only reasoned.

**Cost.** None.

**Test.** `TestAReadThatOutlivesItsReplicasDataDoesNotEndTheProcess`.
