# H31: disks stayed full though what had filled them was gone

Found by a tester.

**How it showed.** With no fault, 980 overwrites of 20 items of 200 KB, with `ReturnValues=ALL_OLD`, filled three small disks. Two hours later the request IDs were forgotten, and every write was still refused.
On full disks, deletes that failed their conditions and returned their items also used up the reserve, after which only `DeleteTable` worked.

**Cause.** A write's result is kept under its ID, with any item that it returned. Forgetting those only wrote a tombstone, and a full disk takes no writes that would set off a compaction. And any delete could use the reserve, even one that only added such a result.

**Fix.** Once fewer than eight reserves are free, forgotten results are compacted away at once, as deleted items are on a full disk.

**Cost.** More compactions on a disk that is near to full (not measured). By reading, a node that restarts just between the tombstone and its compaction keeps that room until something else is deleted.

**Tests.** `TestForgottenResultsOfWritesFreeAFullDisk`.

## Its other cases

Two testers then found more. A full disk takes no writes, so whatever is dead on it must be let go and compacted without waiting for one.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A full node had all 16 of its replicas moved off, and stayed full. | Only a replica of 16 MiB or more was compacted away. | On a full disk any is. | `TestASmallReplicaThatLeavesAFullDiskFreesItsRoom` |
| An empty table of 100 partitions kept three disks full, with 234 MiB of logs on one. So did the logs kept for a node, after it was back. | A log was cut only as entries were applied, and kept 4 to 8 MiB. | A full disk cuts each log, idle or not, up to what every member has logged. A leader tells its followers how far that is, in the field that said only how far it had cut. | `TestAFullDiskCutsAnIdleLog`, `TestFullDisksCutWhatTheyKeptForANodeOnceItHasCaughtUp` |
| The same. | A cut was only a tombstone. | A disk that is near to full remembers one span for each log that is cut, and compacts those once it is full. | `TestLogsThatAreCutFreeAFullDisk` |
| Once deletes that return their items had used up the reserve, no ID was ever forgotten. | No sweep was logged on disks too full for deletes. | One that only forgets IDs is. | `TestDisksThatAreTooFullForDeletesForgetRequestIDsInTime` |

The first of those tests hung, which showed a bug of its own. A full follower and its replacement lacked the same entry. The leader read it for the replacement, but the full one answered first, so it was taken for that one, withheld, and read again, without a pause.
Now nothing is read for a follower that is spared, nor is it sent the heartbeat that ends a read. We first blamed the test.

For a while we refused such deletes on full disks. That broke the promise that deletes go on, for every client that asks for its item back, so it was undone (`TestADeleteThatReturnsItsItemIsServedOnFullDisks`). They can use up the reserve, but no longer for good.

The node with small replicas now gets room from its logs before any is moved.

**Cost.** A full disk compacts more (not measured). A member that loses entries which it had synced needs a snapshot from a full disk, which has no spare ones.

## Deletes that fail

**How it showed.** On real processes, a tester's 933 deletes that failed their conditions and returned their items used up the reserve. No delete was served until their IDs were forgotten.

**Cause.** A delete may use the reserve since it makes room. One that fails makes none, and adds a copy of its item each time.

**Fix.** Whether it fails is known only once it has been evaluated, so it is refused then, if the disks are full and the item is over 1 KB (`Basis.DisksFull`). Nothing is logged, as for any other refusal.
A retry of one that has a result still gets that. Answering without a record was rejected: a late copy could then delete the item after the client had been told that nothing happened.

**Cost.** Such a client is told that the disks are full, and not that its condition failed. It can ask again without `ReturnValuesOnConditionCheckFailure`.
Failed deletes of smaller items still leave their records. It would take about 100,000 of 1 KB to use up half of the default reserve (reasoned).

**Tests.** `TestDeletesThatFailAndReturnTheirItemDoNotUseUpTheReserve`, which used to want each of them served, and now accepts that refusal. `TestFullDisksRefuseOnlyTheFailedDeletesThatWouldRecordALargeItem`,
`TestOneFullDiskRefusesNoFailedDelete` and, on real disks, `TestDeletesThatFailLeaveTheReserveToThoseThatDoNot`.

## Logs for a node that stays down

**How it showed.** A full leader kept what a member that was down or behind lacked: up to 32 MiB, or a quarter of the partition. If that had filled two disks, writes were refused until the member had caught up or been replaced.

**Cause.** The limit is for one partition, and is reached only by more writes, which full disks refuse.

**A fix that was undone.** If a follower had logged nothing for a minute, and the partition had no room for writes, the full disks cut a backlog of 4 MiB or more, or one that was larger than the partition. Writes resumed, and the follower then needed a snapshot.

A tester who attacked that found a worse bug, on real processes. Three equal disks held a partition of 130 MB. One node was killed and missed 6 MB, and something else filled the other two disks for 68 s and then went.
The node came back, and its snapshot never fitted beside its old copy. When another node was killed, every write and delete failed, though both remaining disks were above their reserves. With all three disks full, deletes stopped likewise.
Without the cut the node takes the 6 MB from the log, and all is served. We had thought of the cost as that of a disk that is nearly full, but with equal disks, two being full means that the third has little room too.

The tester suggested cutting only a backlog that is at least as large as its partition, and that mended the first case. But the leader knows only the size of the items. A snapshot also carries the results of writes, which can be far larger, as at the top of this page.
With that rule a partition of one item and 10 MB of results was still cut for 5 MB of log. And entries that a majority needs may use a disk's reserve, while a snapshot may only if the disk is already full as it begins (by reading).
So the cut was taken out, with the three tests of how it worked. The old bug ends when the member is back, and deletes go on meanwhile. The new one lasted until somebody gave the disk room.

**Tests.** `TestANodeWithNoRoomForASnapshotCatchesUpThoughTheOthersWereFullWhileItWasAway` fails with the cut, and its last case with the narrower rule too.

**The second fix** cuts only where the snapshot should fit. What the first overlooked was that with equal disks, the leader's own disk tells how much room the absent one has: as much as the leader would have without any logs.
So a backlog is given up if its follower is down, was last known to have room, and has logged nothing for a minute; writes are refused; and that room, above the reserve, is over twice the partition's size (`shouldGiveUp`).
In the tester's case it is nil, and nothing is cut. On a node of hundreds of partitions whose logs have filled it, it is far more than any one of them.

**Cost.** A node whose disk is much fuller than its leader's may come back to a snapshot that doesn't fit, where the log would have. So may one whose partition is mostly results of writes.

**Tests.** `TestFullDisksCutWhatTheyKeepForANodeThatStaysDown`, `TestTheLogIsKeptForANodeThatIsDownIfItsSnapshotMightNotFit` and, on real disks, `TestWritesResumeThoughTheLogsForADeadNodeHadFilledTheDisks`.

**A cap** now gives such logs up [before the disk is full](../repair-deadlines.md#logs-for-a-member-that-is-down), under the same condition that the snapshot should fit.

## A disk that alone is full

**How it showed.** A tester who attacked the first fix found that a follower whose disk filled before the others' was sent nothing, not even the entry that made it forget. With no fourth node it stayed full. It missed deletes of items too.

**Cause.** A full follower is spared every entry while the others are a majority, whatever the entry does.

**Fix.** Once such a follower has had nothing for a minute, the leader sends its backlog if that is under 4 MiB and frees room: if the partition has shrunk by more than its size, or has forgotten IDs and not grown.
A disk that is too full for deletes is sent nothing, as before.

At first a backlog's size was estimated from the log's mean entry. On real disks 400 deletes that followed large writes then passed for megabytes, and the disk stayed full in two runs of three. The reverse would have let a large backlog in.
The leader now reads it, 256 KiB in a turn and 4 MiB at most (`TestABacklogIsJudgedByItsOwnSize`).

**Cost.** Each such backlog takes some of the reserve until it has been applied and cut, and the records in it stay until they are forgotten in turn.
The leader judges by the partition's size and its fence, so a split passes for deletes, and a change of time to live for forgetting. Each can let in one backlog that frees nothing (reasoned).

**Tests.** `TestADiskThatAloneIsFullForgetsRequestIDsInTime`, `TestADiskThatAloneIsFullIsSentOnlyABacklogThatFreesIt` and, on real disks, `TestItemsThatAreDeletedFreeADiskThatAloneIsFull`. Forgetting takes 26 minutes, and was not run on real processes.

## Deletes that return their items

These copy their items, and only a compaction then frees the originals. With a reserve of 48 MiB that stopped fitting after 330 of 1,338 items of 100 KiB, and no delete was served for the two minutes that the test waited.
Refusing them would have stopped them on every full disk. With separated values and [room to compact in](h35-a-catch-up-spends-the-disk.md#room-to-compact-in), `TestDeletesThatReturnTheirItemsGoOnThoughTheReserveIsSmall` passes. We didn't find out which of the two did it.

## What is open

Logs are still kept for a member that is down if a partition is too large for its snapshot to fit, and for one that is up and behind. They can fill the other disks.

A disk that alone is full gets no backlog that is larger, or that has added items (`TestADiskThatAloneIsFullForgetsRequestIDsThoughItsPartitionHasGrown`). Nor does a new leader know what was freed before its term.
Sending any backlog was rejected: the entries that free room come last, and those before could leave the disk too full even for deletes.
A snapshot has no such order, but neither side knows how much room the other's records take, and it must fit beside what it replaces. That was not tried.

**The first fix caused this one**, which a tester found on real processes. With all three disks full, one is put back from a copy that lacks 1 MB. The logs have been cut, and the snapshot doesn't fit, so deletes stop once another node is down (`TestDeletesGoOnThoughAFullDiskHasBeenPutBackFromACopy`).
We kept the fix: this takes three faults, and the disks used to stay full with none. Keeping some entries would only move the limit, since a copy can be of any age.

Only reasoned:

- An exhausted disk cuts and forgets nothing, since it needs its last bytes for votes. Delete a table, or give it room.
- A follower that restarts, or whose leader last spoke before every member had logged the end, cuts only as far as it has been told.
- The spans that wait for a compaction are forgotten in a restart.
- A leader may still read the same entries over and over for a follower that is needed, but too full for its backlog.
