# D257: a salvage drops the last write that its survivor had acknowledged

**Found by** an independent tester of [the fix of D256](bug-d256-salvage-stores-a-failed-write.md), which caused it. It is open.

**How it showed.** All nodes were killed 1 to 3 s after the last write, and both followers' disks were lost. The salvage lost that write in 3 runs of 3. It was kept if a follower survived, if the kill came after 20 s, and before that fix (one run each).

**Cause**, from reading. A leader's record of a commit isn't synced at once, so its disk can't tell that write from one that was overwritten.

**Why the fix stays.** The operator has accepted that writes are lost, but not that a cancelled transaction appears. A sync as a group goes quiet would narrow the loss. We haven't tried that.

**Test.** `TestASalvageKeepsAWriteThatItsSurvivorAcknowledged` is marked.
