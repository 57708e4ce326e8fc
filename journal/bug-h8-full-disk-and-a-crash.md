# H8: one disk below its reserve and one crash left no reads and no repair

**This is mended in part.** It is still open where the full disk has no room for what it missed.

**How it showed.** One node's disk was full, and later another node died. Its partitions refused every read, and couldn't be repaired, until it returned. With five roomy nodes beside the full one, control moved nothing off it.

**Cause.** A new leader must commit an entry before it serves, and now needed the full follower for that. But a full follower is sent nothing, so it is behind. One that was past half its reserve
got no backlog, and any refused a snapshot. Placement emptied only dead and draining nodes, so this could last for ever.

**Fix.**

- After `--grace`, control moves replicas off a full disk, until that has room again.
- A leader notices when its group has no majority without a follower that is full and behind (`reviewShortage` in `replica/followers.go`): at once if it can't serve yet, and otherwise after 3 s.
  Such a follower then gets a snapshot, if that fits in the reserve and leaves the last room. A spent one gets its backlog, until it has used an eighth of the last room and reports itself *exhausted*.

**Cost.** A catch-up can take the room that `DeleteItem` had on that disk.
The messages have one more level of fullness, and a flag on snapshots.

**Tests.** `TestAMajorityServesReadsThoughOneOfItsDisksIsFull`, `TestReadsOutliveALeaderBesideASpentDisk`, `TestADeadReplicaIsReplacedThoughAnotherIsFullAndBehind`, `TestReplicasLeaveADiskThatStaysFull`
and, on real disks, `TestAFullDiskTakesASnapshotThatItsMajorityNeeds`. `TestAnExhaustedDiskIsSentNoBacklogEvenIfItIsNeeded` holds the limit.

**The fix made replicas go to and fro.** Balance knows nothing of a disk's size, so it gave back what had just been moved off. In the controller's test world, one of five nodes that could hold two thirds of its share
caused 1,572 moves in 30 minutes, and was full for 13 of them. A cluster that was nearly full passed replicas round too (4,952 moves).
For an hour, or until another control process is elected, such a node now gets no more than three quarters of what it held, whether for balance or from another full disk. It still takes repairs, and moves that separate zones.
Giving it nothing was tried first, and left it empty beside four full nodes. In a cluster that is nearly full, relieving one disk can still fill others.
`TestADiskThatIsTooSmallForItsShareIsNotFilledAgainAndAgain` and `TestTheNodesOfANearlyFullClusterStopPassingReplicasRound`.

## What is open

`TestTwoOfThreeServeReadsThoughOneIsBelowItsReserve` leaves 30 MiB free and then writes 64, on three nodes. Nothing can bring that follower up to date, so the test is still marked as failing.
A disk whose last byte another program keeps taking is the same case: on real processes 985 of 8,280 requests were still refused, as before.
Reads would have to be served without a commit. Two ways were reasoned about, and neither was built, since a mistake in either gives a wrong answer:

- The leader answers for keys that no uncommitted entry touches, after a round of heartbeats. Raft confirms no read before a commit in the term, and admission and minting also wait for that.
- The follower acknowledges a position without holding the entries, and only promises to vote for no worse log. The leader's uncommitted tail would then be committed with one copy.
