# D2: one passing I/O error threw a sound store away, and on two nodes the table with it

**How it showed.** One read or sync returned `EIO`, as when the path to a SAN is lost for a moment. The node exited, set its whole store aside and formatted a new one.
When that happened to two nodes within one refill, their partitions had no majority for good, and no document said that the folders could be put back.

**Cause.** `store/disk` counted every `EIO`, and every failed sync but for lack of room, as damage. An error says nothing about the bytes.

**Fix.** Only evidence condemns a store: a checksum, the chain, a missing file. Any other error ends the process, and the next start judges the files. Three things follow.

- *A bad sector must not become a crash loop.* A run that fails to read a file names it in the note `SUSPECT`. The next start reads that file whole, past the kernel's cache, 11 times a second apart.
  Between tries it writes, syncs and reads back a new file. If that fails the disk is out, and the node exits with its store kept. If the suspect alone fails every time, the store is set aside.
  Counting failed starts would have been simpler, but a supervisor makes several of those in one short outage.
- *After a failed sync the kernel shows pages that it never wrote.* None was acknowledged, but the next run reads them, and would vouch for them. Pebble's opening writes what it replays
  to new tables under a new manifest, and syncs both, so no code was needed, only a test: it reopens the very same unsynced files, and then cuts the power.
- *Pebble can report a failed read as corruption* (assumed, not traced). So no run in which a read has failed condemns the store. Real corruption is met again by the next.

The [way back](../../docs/runbooks/disks.md#putting-a-damaged-store-back) from `damaged-*` is now documented and tested.

**Cost.** A bad sector takes 10 s longer to be given up. A disk that fails every sync makes its node exit at every start, as it did before, but with its store kept.
One file that is unreadable for over 10 s while the rest of its disk works still costs the store, which can be put back. The disks in these tests are simulated; no real bad sector was tried.

**Tests.** `TestOneFailedReadDoesNotCostTheStore`, `TestAPassingIOErrorOnTwoNodesLosesNoTable`, `TestNoSingleFailedReadOrSyncCostsTheStoreOrAWrite`, `TestAnOutageOfTheDiskThroughManyStartsDoesNotCostTheStore`,
`TestABadSectorCostsTheStoreAndNotEveryStart`, `TestStoresThatWereSetAsideCanBePutBack`. Two older tests demanded that a failed sync cost the store. In their place,
`TestAFailedSyncEndsTheProcessAndWhatIsReadBackIsMadeDurable` and `TestANodeWhoseSyncFailsLeavesAndReturnsWithItsStore` inflict the same faults, and demand that it doesn't.

## What a second look found

- *A damaged note cost a sound store.* `SUSPECT` is written on a failing disk, and can come back as zeros. The system refuses such a name with `EINVAL` at every try, which passed for a bad sector.
  A note now counts only if it names `data` or a file in it (`TestADamagedNoteOfASuspectDoesNotCostTheStore`).
- *A bad sector in the manifest or the log, on a disk with no room at all, stopped every start*, since no note could be written. The note and the probe now take the ballast's room
  (`TestABadSectorOnADiskWithNoRoomDoesNotStopEveryStart`). With no ballast left, a node still exits until somebody frees a few bytes.
- *The way back replaced both nodes' stores at once.* That takes the majority from any partition that the two new stores have joined meanwhile (reasoned).
  It now goes one node at a time (`TestStoresArePutBackInTurnWhenTheirSuccessorsHoldData`).

What held: `EIO` or `EROFS`, once or for good, at each of some 380 calls of a start, a read, flushes, an ingestion and a compaction, and `EMFILE` once at each opening.
Each was followed by a restart on the unsynced files, and then by two kinds of power cut. None cost the store, an acknowledged write, or anything that the restart had shown.
A failure to close or make a log makes Pebble panic, which ends the process as well; those calls were left out once the store was open.
Pebble's `errorfs` doesn't wrap a log that is reused, so tests that use it inflict nothing on one.
