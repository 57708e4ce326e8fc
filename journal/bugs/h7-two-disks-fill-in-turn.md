# H7: two disks that filled in turn stopped a partition with all three nodes up

**How it showed.** Node b fell below its reserve, and writes went on until the log no longer reached it. Later c fell below half of its own. Deletes were then never answered,
the table stayed `DELETING` for ever, and after a restart of the leader no read was served.

**Cause.** A leader sends a full follower nothing while a majority has more room than that one. It counted b, which had more room than c, and so spared c. But b needed a snapshot, and refused it.

**Fix.** A follower's room counts only if it can log the next entry (`takesEntries` in `replica/followers.go`). That also leaves out one that has room but is still being sent its snapshot, and one that is silent.

**Cost.** While one follower is being rebuilt and the other's disk is full, writes are refused for want of room. They used to be logged, and wait for the rebuild.

**Tests.** `TestAFullFollowerThatNeedsASnapshotIsNotCountedOnForRoom` and `TestAFollowerThatIsBeingRebuiltIsNotCountedOnForRoom`. On real disks,
`TestATableCanBeDeletedAfterTwoDisksHaveFilledInTurn` and `TestReadsOutliveARestartAfterTwoDisksHaveFilledInTurn`.
