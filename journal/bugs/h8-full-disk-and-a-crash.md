# H8: one disk below its reserve and one crash left no reads and no repair

**This is mended in part.** Where the full disk has no room for what it missed, large items still can't be read, nor in rarer cases those that were written last.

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

Placement has since [learnt each disk's size](../repair-deadlines.md#disks), so a disk rarely gets this far while another has room. The rule above stays for one that is full of inodes or of compactions' debt.

## Reads without a commit

**How it showed.** With 30 MiB free and 64 missed, nothing could bring the follower up to date, and so the new leader served nothing. So it was on a disk whose last byte another program had taken.

**Fix.** A leader that finds itself short of such a follower becomes *read-only* (`replica/undecided.go`). Its log has all that was ever committed, and only the entries after its commit index are in doubt.
It reads those once, and then serves every read that none of them could change. Raft confirms no read before a commit, so the leader counts the answers to a round of heartbeats itself.
It refuses writes, saying that the disks are full. It holds reads of the items in doubt, searches for request IDs, and writes that may have applied already.

Another way was rejected: the follower could acknowledge a position without holding the entries. The end of the leader's log would then be committed with one copy.

**Cost.** Such a leader asks both followers for each round of reads, and wakes four times a second. No format or message has changed.

**Tests.** `TestTwoOfThreeServeReadsThoughOneIsBelowItsReserve` on real disks, and `TestALeaderThatCanCommitNothingServesReads`. What it must not serve is held by
`TestAReadOnlyLeaderReadsNothingThatItsLogMayHaveChanged`, `TestALeaderReadsNothingWithoutACommitIfItsLogEndsInASplit` and `TestAReadOnlyLeaderThatHasBeenReplacedServesNoStrongRead`.

## A full disk that couldn't log its vote

**How it showed.** Another program took one node's last byte for 5 s, and then another node was killed. Most runs refused 600 to 1,000 requests of about 8,000, but two refused 2,509 and 2,881.

**Cause.** A memtable filled just as the disk did. Its flush waited for room, the store gave up its ballast, and the other program took the rest of that too. The new log file, being begun on a full disk, had no room set aside.
So the node stalled at the election, and even the surviving leader's partitions lost their majority. It is a race, lost in about one run in three.
We suspected the first fix of this bug. But the binary from before that fix lost its ballast in the same way, in one run of two. It did not stall in that run, and we didn't find out why.

**Fix.** On a full disk the log keeps up to 4 MiB beyond its end allocated (`roomAhead` in `store/disk/room.go`), and gets that first when the ballast is given up.
At first the log took its room only as it wrote. Two runs of six still stalled, since it was the flush that waited, and the log was idle while there was room.
With both, twelve runs of twelve kept every promise that they check, and five of them lost the ballast. `TestALogThatWasBegunOnAFullDiskTakesVotesOnceTheLastByteIsGone`.

**A third order**, found by a tester in one run of 13: the write that waited was the old log's last. The ballast's room went to that log, which was then closed, and the new one was idle until the election.
A log now takes its room as it is begun on a full disk, and at every look at one (`TestAnIdleLogOnAFullDiskTakesRoomForVotesWhileThereIsSome`). The order was read from the node's log.

**Cost.** That much of the reserve. A program that takes freed room faster than the node can, or a file system that can't set room aside, still leaves the node stalled.

## The items written last

**How it showed.** The read-only leader couldn't read what the dead one had committed last, typically one write or one batch, nor could a `Scan` get past that. The author of that fix found it.

**Cause.** A leader sends entries while it syncs them. So its follower can't tell an entry that was on two disks from one that the leader never logged.

**Fix.** While a leader spares a full follower, it syncs first, and its appends say how far ([`syncfirst.go`](../../internal/node/replica/syncfirst.go)). An entry of its term that the other follower has acknowledged is then
committed by Raft's own rule, though the leader may never hear so. The follower uses that only if it comes to lead and finds itself read-only. It steps down, applies those entries, and is elected again.
Using it sooner would be wrong: the old leader could still confirm reads with the full follower, in ignorance of a split that had been applied.

A leader says nothing of its disk while its log holds a change of members that it hasn't applied. That is a precaution, and we found no history that needs it (reasoned).
Raft counts by the members that the leader has applied, so an answer that came at once would have committed just the same entries. It stays because the argument is then about one set of voters.

**Cost.** While one of a partition's followers is full, a write waits for two syncs in turn, where they used to overlap. In two rough runs on real processes the median write took 2.3 and 2.4 ms, against 1.2 and 2.2 before, and four clients made about a fifth fewer requests.
Appends have one more field. The case takes one more election.

**Tests.** `TestTheLastItemWrittenIsReadThoughNoFollowerHasRoom`, and for what must not be read, `TestAReadOnlyLeaderShowsNoWriteThatItsPredecessorHadNotSynced`.

A tester found that the tests of full disks and read-only leaders passed without either of the last two rules, so each now has its own. If a follower uses what it knows at once, `TestAFollowerAppliesNoSplitBehindItsLeadersBack` gets a stale strong read.
Its history has a move under way, a leader that never learnt how much the full follower has logged, and the loss of all that follower's answers but those to heartbeats.
Without the precaution `TestALeaderVouchesForNoEntryWhileItsMembersAreChanging` fails, but it checks only what the appends say.

## A follower that restarts

**How it showed.** The author of the last fix noted that a follower kept what it had been told only in memory. If it restarted as well, the items written last couldn't be read after all.

**Fix.** The replica's record has the last entry that is on both disks, and is written in the same batch as the entries. It is used as before, only by a leader that finds itself read-only.
The entry counts once it is logged in its own term, whether or not the acknowledgement was ever sent: the follower judges every later vote by it, and that vote reaches the disk after it.

**Cost.** The record has one more field, in partitions that have spared a full follower. There is no further write or sync.

**Tests.** `TestTheLastItemWrittenIsReadThoughItsFollowerHasRestartedToo` now restarts the follower. It used to imitate that by erasing the leader's word from its appends, and that history goes on as the open test below.
`TestARestartedFollowerShowsOnlyWhatItsLeaderHadSynced` has what must not be read. It was not run on real processes.

## What is open

The last entries are still in doubt if they were sent before the leader knew of the full disk, or during a change of members. So they are if the follower had logged them before it was told, and has restarted since.
Their items then can't be read until the full disk has room or the dead node is back (`TestTheLastItemWrittenIsReadThoughTheDiskHadOnlyJustFilled`, expected to fail). If the entries in doubt hold a split, a move or a change of settings, or a merge is under way, nothing of the partition is read.

A tester found the same when it is the follower with room that dies, and the leader then restarts: 4 to 8 of 40 items couldn't be read (`TestTheLastItemWrittenIsReadThoughTheLeaderHasRestartedBesideADeadFollower`, expected to fail).

The two survivors can't tell whether the dead node logged such an entry. If it did, the write may have been acknowledged. If it didn't, it could be elected later and overwrite it.
So either answer can be wrong, unless the entry is first committed with one known copy. We prefer the wait.

The [ring's](../ring.md) 16 MiB of reserved space can't end this (reasoned). To acknowledge the last entry, the full follower must log all that it was spared, and that has no bound while the other two go on writing.
Bounding it would refuse a partition's writes whenever one disk is full. An allowance for short backlogs would help only if the leader died within about a second of the disk's losing its last room.

A read that costs about a second's worth of the table's read budget, or of the ceiling, is refused too, as if that limit were reached: 380 KB under a budget of 100, or any item under a budget of 1
(`TestALargeItemIsReadThoughNoFollowerHasRoom`, expected to fail). Such a read is served ahead of the limit only once the log has a pledge to make up for it, and this leader can commit none.
Without the pledge a successor could spend the same tokens. A larger budget avoids it, but only if it was set before.
A successor could assume the largest pledge whenever a term has left no entry. But so does every split vote, and bystanders would then be refused after ordinary failovers (reasoned).

## Attacked afterwards

That refusal was the only new fault found. 1,900 seeded runs of shards under full disks, cuts, pauses, restarts, old disks, splits, merges and moves checked every strong read and scan against the writes acknowledged before it.
Leaders that had committed nothing served about 16,000 of them, and none was stale. Bars, backups and sweeps were only read for this: each needs the log, and so waits or fails.

A tester attacked [syncing first](#the-items-written-last) on real processes. One disk was left 6 to 200 MiB, and another node was killed, lost power, was paused, was cut off or had its disk frozen. Half the time the third was then paused as that one returned.
Some runs added splits and merges, or a fourth node and moves. In 11 runs, of 414,496 operations, no promise that was checked was broken and nothing crashed. All 30 keys could be read 3 s after each of 156 faults.
With one of those seeds, the build from before the fix left keys unreadable after four faults. In two more runs, with a line added to the log, a successor used what it had been told 34 times, though never with a split in doubt.
The promises of service were not judged, since the cores were about 90% busy. Two of the runs probably left too much room to exhaust the disk.

The tester also read that a full learner makes the leader sync first for both healthy followers, so that they can't overtake it and show that its own disk is slow. That was not tried.
