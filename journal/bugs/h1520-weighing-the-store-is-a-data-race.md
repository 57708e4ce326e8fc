# H1520: weighing the store was a data race, which ended a node under the race detector

**Fixed.** Release 0.5 has it too.

**Found by** `TestReadsOutliveARestartAfterTwoDisksHaveFilledInTurn`, once, under the race detector in CI.

**How it showed.** For 75 s, every write got "The disks that hold this key's partition are full", though two of the three disks had ample room.
The message was true of the nodes that were left: one of the roomy two had exited, and the other needed the full one for a majority. The test didn't say that a node had exited. Only that node's log had the report.

**Cause.** Pebble caches sums over a level's tables in the nodes of a B-tree, one slot for each kind of sum. It writes a slot without the node's lock, and adding a slot may copy them all.
Compactions and metrics do both under the database's lock. `EstimateDiskUsage` doesn't, and a node called it every second to weigh its logs, and before each reclaim.
It caches only for a B-tree node that lies wholly inside the span, so it takes a level of over 31 tables, many of them a log's. This test makes those, by keeping 32 MiB of log for the full disk.
Without the race detector, a torn copy could cache a sum as zero until its node next changes. That would misjudge a compaction or a size, and no item (by our reading).

**Fix.** `usageOf` adds up the tables itself, and gives the same figure. Pebble 2.1.7 is the latest release. Under the database's lock the estimate would have held up every flush while it read a table's index.
A test on real processes that fails now also prints which members have exited, and CI's summary repeats that.

**Cost.** The estimate visits every table, where Pebble's skipped whole subtrees: 2.5 ms with 15,000 tables, which is a store of about 225 GB. A full disk no longer makes it before a reclaim, since it didn't use the answer.

**Wrong guesses.** We first looked for a disk that really counted as full. The roomy ones never held over 100 MiB in the runs that we sampled, and a read had at most 4 layers to search, where 100 count as full.
Over 20 repeats all passed, with and without the race detector. A tight loop of estimates beside compactions showed nothing either, though its level may have had too few tables. The kept logs of the failed run were the place to start.

**Tests.** `TestTheStoreIsWeighedWhileItsTablesChange` reported the same race in 10 runs of 10 without the fix. `TestASpansUsageIsWhatPebbleWouldEstimate` and `TestNothingAsksPebbleToEstimateItsUsage` need no race detector.
