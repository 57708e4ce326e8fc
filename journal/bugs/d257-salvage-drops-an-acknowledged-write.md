# D257: a salvage dropped the last write that its survivor had acknowledged

**Found by** an independent tester of [the fix of D256](d256-salvage-stores-a-failed-write.md), which caused it.

**How it showed.** All nodes were killed 1 to 3 s after the last write, and both followers' disks were lost. The salvage lost that write in 3 runs of 3. It was kept if a follower survived, if the kill came after 20 s, and before that fix (one run each).

**Cause.** A replica's only record that an entry is committed is the batch that applies it. Nobody waited for that batch, so it stayed in the process's memory until something else was synced, which on an idle node took up to 15 s. Without it, a disk can't tell that write from one that was overwritten.

**Fix.** A shard syncs within 20 ms of any batch (`host.write`). A busy one does so anyway.
And control's order carries the lost partition's lineage. A committed split or merge shows that all its leader's earlier entries were committed too, so a follower that missed the news keeps them (`knownCommitted`).

**Cost.** Up to one more sync for each write that no other follows within 20 ms, on each replica. No answer waits for it, but the next write may queue behind it. A disk that has spent its reserve makes none.

**Tests.** `TestASalvageKeepsAWriteThatItsSurvivorAcknowledged` runs the tester's script. On the shard's stage there are `TestALeaderThatCrashesWhenQuietIsSalvagedWithItsLastWrite`, `TestASplitShowsThatItsLeadersEarlierWritesWereCommitted` and `TestASplitOfALaterTermVouchesForNoWrite`.
`TestPiecesAreSalvagedFromAReplicaThatMissedTheirSplit` wants every item again, but lets 2 s pass before it kills the survivor.

## What that left open

A leader that crashes within 20 ms of an answer still lacks that record. So does a follower that goes down within a second of a write, which matters only if the others then elect a leader without it, or split so often that the lineage no longer lists the first split.
`TestALeaderThatCrashesAsItAnswersIsSalvagedWithThatWrite` was marked.

| option (reasoned) | why not |
|---|---|
| Keep the entry unless control knows of a later term | Control can miss an election, so this would widen D256, in which a cancelled transaction appears. |
| Write the batch out at once, with no sync | The ring's recovery counts on each write being synced before the next. |
| Answer only once that batch is synced | This closes the leader's case. But every write would wait for two syncs in a row, and the third replica can lack the same last milliseconds anyway. It was not tried. |

## How it ended

`salvage` [lists such a write, and the operator decides](../doubtful-writes.md). That test now passes, and also wants the write listed with its request ID. The sync and the lineage stay, since they spare the operator most questions.
