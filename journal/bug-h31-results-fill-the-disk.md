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

## What is open

A full leader keeps what a member that is down or behind lacks: up to 32 MiB, or a quarter of the partition. If that has filled two disks, writes are refused until the member has caught up or been replaced (`TestFullDisksCutWhatTheyKeepForANodeThatStaysDown`).
Cutting it was considered, and not tried. The member would need a snapshot, which it refuses if its own disk is nearly out of room, and the partition could then lose its reads too ([H8](bug-h8-full-disk-and-a-crash.md)).

Deletes that return their items can still use up the reserve: 933 that failed their conditions did, on real processes, and no delete was served until their IDs were forgotten (`TestDeletesThatFailAndReturnTheirItemDoNotUseUpTheReserve`).
Refusing all such deletes was tried, as above. Refusing only those whose items turn out to be large was not.

A tester who attacked the fix found two more, on real processes. Neither loses data, and neither was tried.

- A follower whose disk fills before the others' is sent nothing, not even the entry that makes it forget, so with no fourth node it stays full (`TestADiskThatAloneIsFullForgetsRequestIDsInTime`).
- **The fix caused this one.** With all three disks full, one is put back from a copy that lacks 1 MB. The logs have been cut, and the snapshot doesn't fit, so deletes stop once another node is down (`TestDeletesGoOnThoughAFullDiskHasBeenPutBackFromACopy`).
  We kept the fix: this takes three faults, and the disks used to stay full with none.

Only reasoned:

- An exhausted disk cuts and forgets nothing, since it needs its last bytes for votes. Delete a table, or give it room.
- A follower that restarts, or whose leader last spoke before every member had logged the end, cuts only as far as it has been told.
- The spans that wait for a compaction are forgotten in a restart.
- A leader may still read the same entries over and over for a follower that is needed, but too full for its backlog.
