# H17: a store that was set aside took the room for its refill, and the ballast was too small to delete a table

## The store that was set aside

**How it showed.** A store that took 55% of its disk lost a file. Its refill reached the reserve, was discarded and began again, until an operator deleted `damaged-*`.

**Cause.** Nothing ever deleted that folder, since it may be the last copy.

**Fix.** When such folders take more room than is free above the reserve, the node says so in its reports, and deletes them once control answers that they aren't needed (`controller/setaside.go`).
Control's proof has three parts. Every partition that names an earlier store of the node has since taken in the present one, which a majority committed without the earlier.
Every partition of the cluster has its leader and a majority up on their own stores, because the map may lag. And some partition names the present store, so that an empty catalog vouches for nothing.
A second look found a false yes: a partition may have moved to the earlier store unreported, so that the map shows a majority which it has left.
So no partition without the present store may have a move to the node on record, or be a piece of a split that control has yet to hear of (`TestAnEarlierStoreIsNeededWhileAPartitionMayHaveMovedToIt`).
The node can't decide alone: it doesn't know what a damaged store held.

**Cost.** Two fields in the protocol, and a look at every partition for each report of such a node. While control is down, or any partition lacks its majority, the folder stays and the operator decides.
A folder can go although the refill would just have fitted beside it.

**Tests.** `TestAStoreThatIsSetAsideLeavesRoomForItsRefill`, `TestAnEarlierStoreIsNeededUntilEveryPartitionHasGoneOnWithoutIt`, `TestAStoreThatWasSetAsideIsOfferedOnlyWhenItsRoomIsNeeded`.

## The ballast

**How it showed.** With `--cache 512`, after another program had taken the last byte, deleting a table used up the ballast and then waited for ever.

**Cause.** The ballast of 48 MiB came from `--reserve`, and the memtable of 64 from `--cache`. Nothing is freed before the memtable is flushed.

**Fix.** One function sizes both. The ballast is at least one and a half memtables, and a memtable at most a quarter of the reserve, so that the ballast fits in it.
The first try only shrank the memtable. That would have doubled the flushes of every node with a large cache and the default reserve.

**Cost.** Up to twice the ballast, which counts as free. Smaller memtables if `--reserve` is under 256 MiB and under half of `--cache`.
Up to four memtables can wait for a flush, and the ballast pays for one: a node whose flushes were already behind may still wait for room (reasoned).
An attempt to show that failed: on a simulated disk that lost its last byte with 11 MiB waiting in memtables of 4, the table was deleted all the same.

**Test.** `TestTheBallastIsEnoughToDeleteATableWithALargerCache`.
