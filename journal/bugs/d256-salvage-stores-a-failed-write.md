# D256: a salvage could store a write whose client had been told that it failed

**Found by** an independent tester of the runbooks, on real processes.

**How it showed.** A leader logged a conditional write and a transaction, and crashed before a peer had them. The next leader rejected their retries. Then the other two disks were lost, and the table was salvaged from the first. Both writes were stored.

**Cause.** The survivor committed its whole log, with entries that a later leader had overwritten.

**The first fix.** It drops the entries that it doesn't know to be committed if it proposed them itself, or if it or control knows of a later term, or of a later piece with those hashes (`soundUpTo` in `replica/salvage.go`).

**Cost.** Some of those may have been acknowledged, so a salvage can lose the last few writes that its survivor had logged. [D257](d257-salvage-drops-an-acknowledged-write.md) has narrowed that.

**Tests.** `TestASalvageRevivesNoCancelledTransaction`, which runs the tester's script.

## What that left open

A follower still keeps such an entry if nobody knows of a later term. That is wrong if its leader crashed before syncing the entry, the other two went on without this follower, and control missed that or has restarted since.
The survivor's disk is then the same as if the write had been acknowledged, which is far more usual, so dropping every such entry would lose an acknowledged write in many salvages.
Control could narrow it by recording terms, at a write to the catalog for every election.

**An attempt.** A follower's entry can be overwritten only if its leader never synced it. So we had every leader sync before it sends, as one does beside a full follower (`syncfirst.go`). That would close the case, but four of the shard's tests failed.
Two of them matter most: a leader whose disk stalls no longer handed over (`TestALeaderWhoseDiskStallsHandsOver`, `TestALeaderElectedOnAStalledDiskHandsBack`). It notices a stall by its followers' committing without it, and now they get nothing to commit.
Every write would also wait for two syncs in a row. We didn't keep it, and didn't try another way to notice a stall.

## How it ended

The guess is gone. `salvage` [lists such writes, and the operator decides](../doubtful-writes.md). `TestASalvageStoresADoubtfulWriteOnlyOnTheOperatorsWord` and `TestNoOrderIsObeyedUnlessItsVerdictFitsTheLog` replace the two tests of the guess, on the same story.
