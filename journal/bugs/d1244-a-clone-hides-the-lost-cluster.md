# D1244: snapshots that are started after a loss hide the lost cluster, and `--at latest` restores their old items

**Found by** an independent check. Production was lost, and old snapshots of its disks were started once. The runbook then exited 0 with 1 item of 100. Release 0.5 does the same.

**Cause.** `beginLine` goes on from the original's latest manifest, though the clone's partitions are older. `Heads` then drops the original as superseded.

**Fix.** `shipped.Shared` already tells old disks from a power cut by the partitions' marks, for D1103. The new line's `Ancestor` now records that, and such an ancestor isn't superseded. So both clusters are listed, and a restore must name one. The copy no longer deletes the original's files after 35 days. See [which cluster is meant](../which-cluster.md).

That alone passed the test, and not the check's script. On real processes the first round came before the catalog had caught up with any table, so no partition was asked, and the line began without marks. It now waits. D1103's fix had the same hole.

Forking at the marks' round would need no new field, but was rejected by reasoning: the copy's links are still reached through the original's later ones, which pruning would then delete.

**Limits.** The field needs level 6, and snapshots that were taken below it start below it. If no partition that answers has a mark, or is of a table that was shipped after the snapshot, the copy still passes for a power cut.

**Tests.** `TestACopyThatStartsAfterTheOriginalIsLostDoesNotHideIt` and `TestNoLineBeginsBeforeAPartitionCanBeAskedForItsMarks`.
