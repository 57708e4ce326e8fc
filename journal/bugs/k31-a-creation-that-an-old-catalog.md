# K31: a creation that an old catalog cuts short stays stuck too

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**A creation or restore that an old catalog cuts short stays stuck**, and keeps its name until it is deleted. After a power cut its lone replicas keep their nodes unready, and `/readyz` advises `trust-disks`.

An old catalog. Source: `journal/old-catalogs-and-upgrades-checked.md`, where it was shown.

**Cause.** Only the lost catalog knew where the missing partitions were to be. The nodes can't tell a partition that was never made from one whose disks are away.

**Fix.** A new table's partitions are put in [escrow](../escrow.md) before any replica is made, and stay there until all serve. An old catalog finishes the creation from that (level 4).

**Cost.** A creation waits for one more sync.

**Test.** `TestACreationThatAnOldCatalogCutsShortIsFinished`.
