# D221: a copy of a cluster's nodes takes over the set that the original is making

**Found by** a reader of the fixes of [K12](k12-a-schedule-can-delete-the-sets.md), as a lead. It was not shown on real processes.

**How it would show.** A cluster is started from copies of another's nodes, with an empty or old folder for control, and the same `--backups`. It takes the set in progress from the escrow, and publishes or gives up its backups under the original's IDs. A copy with no schedule did that even with control's folder.

**Cause.** Only the schedule knew which control processes ran it, and the escrow leaves the schedule out.

**Fix.** The record of the current set names those processes too, and the escrow holds it. A copy then goes on as [control that has moved](d211-moved-control-drops-a-set.md) does.

**Cost.** That of D211.

**What is left.** A single table's backup has no such record, so a copy that is taken during one still finishes it under the same ID. That belongs to K12.

**Test.** `TestACopyOfTheNodesDoesNotTakeOverTheOriginalsJobsOnASet`.

**Since then.** [Only the founding that began a set writes under its ID](../backup-writers.md). A later one lists the set as failed, which replaced that fix and its tests.
