# K10: a node doesn't notice a data file that was swapped for a valid one of the same size

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`.

**Some damage to a disk goes unnoticed.** A node can't see that a data file was swapped for another valid one of the same size, nor a gap among writes that 0.2 made.

Loss or wrong answer; one unusual fault. Source: `docs/promises.md`, `journal/holes.md`. The gap is an old limit. The swapped file appears to be a new one.

**The cause.** Pebble's checksums each cover one block, and its manifest records only a file's size. Nothing tied a file's contents to its name.

## The fix

The store takes a CRC of each table and blob file as it writes it, and keeps that in `data/SUMS` with the file's inode and time of modification ([`sums.go`](../../internal/node/store/disk/sums.go)).
At a start, and after each read from the file, it compares the inode and the time. Only if they differ does it read the whole file, and a wrong CRC is then damage like any other.

| option (reasoned) | why not |
|---|---|
| Read every file at each start | Minutes for each restart of a full node. |
| Check only a file's first and last blocks | Two generations of one file can differ in a single value. |
| Append the store's ID and the file's number to each file | It changes the format, so it would protect nothing until the upgrade is finished, nor any old file. A snapshot's files get their numbers only after they are written. |
| Keep the sums in the tree | The last flush's file would never have one. |

A damaged or lost line of `SUMS` costs no store: its file is taken as it is found, and summed again in the background. So are the files of earlier releases.
Lines are appended without a sync, so a power cut can leave the newest files in that state. Whoever swaps a file and forges its time could also rewrite `SUMS`, so this guards against mistakes only.

**A gap among 0.2's writes is still open.** One store can't show it, though comparing the replicas' digests could, which was not tried (`TestAGapAmongUnchainedWritesIsNoticed`, marked). 0.2 recorded nothing of a batch but its keys, and compactions drop those. So its store with a hole is the same, byte for byte, as one that never made those writes.

**What it costs.** One `fstat` for each block that misses the cache, and a CRC of all that flushes and compactions write. Neither was timed. A folder that was copied is read whole at its first start.

**Tests.** `TestASwappedFileCostsTheStore`, `TestAFileThatIsSwappedUnderARunningStoreIsNotServed`, `TestACopyOfAFolderKeepsItsStore` and `TestFilesWhoseSumsAreDamagedAreKeptAndGetNewOnes`.

**An independent tester's verdict:** the argument on 0.2's gap holds for one store alone, but overlooks the other two replicas, whose digests at one applied index would show the gap.

## How it ended

The replicas are now [compared](../comparing-replicas.md). Every partition with older items does that when its cluster reaches level 5, and `status --check` fails until it has. No later release makes unchained writes, so that one pass ends the gap. An item that differs is refused until an operator has chosen a copy.

`TestAGapAmongUnchainedWritesIsNoticed` asked one store to notice, which the argument above rules out. It now takes an item out of one node of 0.2's recorded cluster, starts this release on it, and wants the item disputed with no command given.

A gap that a move or a later write had already spread to all three replicas leaves nothing to find.
