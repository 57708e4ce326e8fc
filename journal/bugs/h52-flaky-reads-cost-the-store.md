# H52: a spell of failing reads made nodes give up intact stores

An independent tester of disks found it. This is the nodes' part.

**How it showed.** For 20 s, 2% of reads failed on two nodes. Both set their stores aside, and their partitions had no majority until an operator put the stores back.

**Cause.** A start tries the file that the last run couldn't read eleven times, to tell a bad sector from a bad path. Each try read the whole file, and failed if any call did. Between tries, a probe read five bytes. So rare errors failed every try and passed every probe.

**Fix.** A try goes on from where the last one failed. A sector is bad only if the same place fails every time.

That ended the tester's case, but not its kind. If part of a shared volume is away for 20 s, the same place fails every time and the probe passes. No test on one machine can tell that from a bad sector.

| option | outcome |
|---|---|
| Try for longer | Not built: it only moves the limit. |
| Never give up an unreadable store | Not built: each bad sector would need an operator. |
| **Give it up only if the cluster can do without it** | Chosen. Being wrong then costs one refill. |

So the node goes on trying, and asks control each second (`ConfirmSpare`). Control agrees if the node is down and every partition that it may hold has its leader and a majority up, on the stores that its map names. Two nodes of one partition are both refused, and serve again when their files can be read.

**What an attack on the fix found.** A second tester ran control on a catalog from before a table was made. It knew of no partition on the three nodes, and so let all three give up their stores.
Control now also refuses while its roll call waits, while a table is unsure or a stray one names the node, and if it has never heard of the node. The same holds before a store that was set aside may be deleted (`TestACatalogThatHasMissedATableSparesNoStoreUntilItHasCaughtUp`).

**Cost.** A node with a bad sector stays out while control is down, is catching up or still runs 0.3, or while one of its partitions lacks a majority. The call changes nothing and a refusal is safe, so it needs no level.

**Tests.** `TestReadsThatFailAtRandomDoNotCostTheStore`, with 2%, 10% and 50%; `TestAStoreIsSpareOnlyWhileEveryPartitionHasAMajorityWithoutIt`; and on real processes, `TestAnUnreadableStoreIsKeptUntilTheClusterCanDoWithoutIt`.
