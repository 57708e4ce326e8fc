# H83: a backup whose file is lost just before it is published holds up its set for good

**Found by** an independent tester of the operator's tools, at `abcc0f6f`.

**How it showed.** The store lost one file between a backup's sealing and its publishing. `backup-all` was still waiting after 12 minutes.

**Cause**, from reading. A set gives up only members that are being written, and one that is being published never starts over.

**Fix.** A backup that is found damaged before it is published is written again, once in a term of control. A set's member keeps the set's [cut](../backup-cuts.md), and is left out if a partition has released that by then, or if it is damaged again.

**Cost.** Such a backup is written twice.

**Test.** `TestAMemberThatLosesAFileOnceSealedIsCopiedAgainAtItsSetsCut` (`internal/control/backups`).
