# The ring and the event loops, checked

This is an independent check of [the ring](ring.md) and of [the event loops](event-loops.md), made just after they were written. No run lost an acknowledged write or gave a wrong answer.
It found three bugs, all now fixed. Two came from reading the code against its argument, and one from a run.

## What is promised

1. An acknowledged write survives kills, pauses and power cuts, of a minority or of all nodes, and also splits, merges and moves.
2. Strong reads are linearizable, and a page has each item once. A write that is sent again takes effect once and gets its first result. A refused one has no effect.
3. A folder that is old, empty, damaged or mixed never opens with a gap, and its node catches up before it votes or answers. A power cut never passes for damage.
4. The same command line restarts a process. None hangs or exits by itself, except for a failing disk. SIGTERM stops it, and a router first answers the requests in hand.
5. A partition with a majority serves, also beside a stalled or full disk, and every request is answered within 5 s. All partitions are healthy once the faults end.
6. A release opens the folders of earlier ones. It runs beside the last, and can be left again, until `upgrade --finish`.

## What was run

A checker that shares no code with Heatsink recorded every attempt of its clients, on three or four nodes, and judged the record against those promises. Items were of up to 390 KB, and partitions split and merged throughout.
A power cut shut down an ext4 image without flushing it, and removed the node's mark. Most runs had memtables of 1 MiB, so that the ring went round every few seconds.

| faults | runs | result |
|---|---|---|
| Power cuts of some or all, again during the replay, and during a refill | 3 | held. The first also reported wrong prices, on a table with local indexes, which the checker can't price |
| Power cuts within 60 ms of a snapshot's files being kept, while a node was drained and refilled and tables were deleted | 3 | held |
| A roll from the last release, back, and forward again; then `upgrade --finish`, with a power cut of all as the first ring appeared. One run began instead from the folders of the release before | 4 | held |
| Ring files flipped, zeroed, shortened, swapped or lost, an older ring, and an older tree: 12 times, each while the only other holder of the last writes was paused | 2 | held. The store was set aside each time. A node that was damaged while it ran exited, as documented |
| Frozen file systems, SIGSTOP, SIGTERM, and a node down for 25 s, which is several laps. One run was under the race detector | 3 | held, with no race |
| Disks filled to the last byte, and their nodes then restarted | 2 | H41 in the first. The second had its fix |
| Under the race detector, clients that pipeline, send in fragments, half close or walk away, during 437 short pauses; then SIGTERM of the router with 100 requests in hand | 1 | 10,358 right answers or refusals, and all 100 were served |

Each of the first six rows has a run after the last fix, and together they made 357,000 attempts.
Over 400 MB of log, a ring stayed within 7 MiB and a node within 110 MB of memory. That took four minutes: no long run was made, and none with large memtables at a high rate. Slow disks were not tried, only stalled ones.

Those images lose unsynced writes, but seldom tear them. The store's own tests do tear them, but always recovered from a first run.
`TestAStoreOutlivesOnePowerCutAfterAnother` goes on from each recovery, with another size of cache, and mixes each run's files with the last one's. It passed with 30 seeds of 31 cuts each.
For those runs it was extended to look up every request ID after each step, and the filter of unflushed IDs missed none.

## What broke

**D81: an older tree could open without a snapshot's items.** The outcome that is logged after an ingestion is what makes a replay look for its receipt. If a crash falls between the two, the next start
completes the installation, and logs no outcome. A tree from before the ingestion, beside that ring, then opened with the replica's state at the snapshot and with none of its items.
It takes that crash and a mixed folder, before the ring has gone round. The start does log the deletion of the receipt, so a replay now refuses to delete a receipt that the tree lacks.
Logging an outcome would have worked too, but needs the number of files, which the intent doesn't hold. `TestATreeWithoutASnapshotThatAStartCompletedIsSetAside` builds the case.

**H40: work on a loop could go unwatched.** The guard compared its timer with a time that the caller had read. A thread that lost its core just then, while the timer fired, took the timer to be still set.
Had its work then met a stalled disk, nothing would have replaced the loop. The guard now notes that its timer has fired. This was reasoned and shown by a unit test, and never seen in a run.

**H41: a node that waited for room ignored SIGTERM.** Opening the store writes, and closing it waits for a flush, and nothing interrupted a write that waited for room. The last release waits in the same way.
Such a write now ends the process 5 s after the signal, which is as safe as a crash. Failing the write instead was rejected, since Pebble panics on a failed write to some of its files.

## The tests that were changed with the ring and the loops

| test | as strict as before? |
|---|---|
| Conformance, installations, damage at a start, failed syncs and reads, bad sectors, lost kinds of files, waiting for room | Yes, and they now run with both logs. But their sound store no longer has entries, so **nothing tested a failed read of one**. `TestAFailedReadLeavesNoGapInALog` does now, and passes |
| Lost files and mixtures of moments | Stricter: the six old lives, three with a ring, and entries are checked too. The race detector takes only two |
| `TestACorruptFileGivesNoWrongAnswer`, and the faults `mixed-disk` and `lost-file` | Yes. They damage the ring in place of Pebble's log, and the faults' test still demands that exactly one store is set aside. No test on real processes damages the log of a store that has no ring yet |
| `TestTheBallastIsEnoughToDeleteATableWithALargerCache` | Yes, today. It counts bytes where it used to measure the log, and the memtables were found to hold 57 to 58 MiB, against the 56 meant. It would not notice if that changed |
| Votes on a disk with no room, and `TestCuttingALogReadsNoEntry` | Yes, for a store without a ring. The ring has its own test of votes |
| `TestACorruptTableIsNeverAnAnswer`, the tests of pacing, the reserve, the label, and `link`'s large messages | Yes. Only their set-up changed |
