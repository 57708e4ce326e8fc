# H9: a released node took 2.6 times its cache under reads, and any node takes several times in a catch-up

**The first is fixed. The second now has a bound**, but its test passes too narrowly to be relied on, and so it counts as open. Writes are now refused for compactions' debt.

## Under reads

**How it showed.** With `--cache 1024`, ordinary reads took a node to 2,609 MiB, while the documents advised a cache of half the machine.

**Cause.** `deploy/release` builds without cgo. Pebble's cache and memtables are then on Go's heap, and Go lets garbage grow as large as what is live. The tests use a plain build, which has cgo.

**Fix.** A node lets garbage grow to a fifth of what is live, plus the same floor as before (`cmd/heatsink/runtime.go`). The same load now takes 1,388 MiB.
A fixed memory limit was rejected: a node whose live data passed it would spend half its CPU on collections.

**Cost.** More collections: hardly any while the live heap is small beside the floor, and up to five times as many with a large cache. Their CPU is too little to show in a rough measurement.
Three nodes with `--cache 1024` shared four cores of a busy machine, and took 40,000 writes of 32 KB and then two reads of each. Each row is one run, and two passes of reads differed by up to a quarter.

| build | garbage allowed | nodes' CPU for the writes | for the reads | the leader's memory |
|---|---|---|---|---|
| release | 20% | 75 s | 24.5 s | 1,384 MiB |
| release | 100% | 74 s | 23.2 s | 2,227 MiB |
| plain | 20% | 77 s | 23.3 s | 1,275 MiB |
| plain | 100% | 74 s | 24.0 s | 1,345 MiB |

A node with very many partitions has more pointers to trace, and was not measured.

**Test.** `TestAReleasedNodeThatServesReadsTakesUnderTwiceItsCache`, which builds without cgo, and runs only at full size. With Go's own rule (`GOGC=100`) it fails, at 2,173 MiB.

### One start in twenty took 640 MiB more

**How it showed.** That test later failed once, at 2,091 MiB, on code that had passed it. One node had taken about 700 MiB more than usual, and its log showed nothing.

**Cause.** The heap's floor is a ballast: memory that the collector counts as live, and that nothing touches. The fix above made a node's five times as large, 640 MiB, in one allocation.
But Go clears the whole of an allocation that begins in pages that it has used before, and whether this one did depended on the last collection. Of 300 idle nodes, 15 had over 600 MiB resident within a second of their start.
A router's or control's ballast, of 128 MiB, was open to the same (only reasoned).

**Fix.** The ballast is made of pieces of 1 MiB, so only those that lie in used pages are cleared. Of 480 idle nodes, none then had 60 MiB.
Setting the collector's percentage after each collection would need no ballast. It was rejected without a trial: it stops the world each time, and a percentage that suits a small heap is dangerous if the heap has grown meanwhile.

**Cost.** None that we know of.

**Test.** `TestTheHeapsFloorTakesNoMemoryThoughTheHeapEndsInFreedPages`. The test above is unchanged.

## In a catch-up

**How it showed.** A node with `--cache 256` missed updates of 380 KB items in 192 partitions. As it caught up it reached about 970 MiB, and the leaders 720. Before the fix above it was 1,300 and 1,100.

**Cause.** Everything was bounded for one partition, and not for the node: a leader's reads ahead (`replica/catchup.go`), a follower's entries that are logged and not yet applied (`maxTailBytes`),
and the shard's batch, to which each partition adds at least one entry in a turn. Heap profiles showed 90 MB of entries on each side, and a batch of 90 MB.

**Fix.** Each of those now has a bound for the shard (`shard/footprint.go`).

- **Reads ahead** wait to begin while the shard's hold 16 MiB. Those without which a partition has no majority go first, and on to 32 MiB, so that a slow follower can't keep them waiting.
  A read is dropped once no follower that answers is about to be sent it. Dropping the oldest was rejected: on a late network each would go just before it was asked for.
- **Entries that wait to be applied** are kept in memory up to 16 MiB, and the rest are read back from the log.
- **The batch** is committed between two partitions' turns once it has 1 MiB.

Those three brought the leaders down to 590 MiB, and left the follower at 945. Its heap profile showed 235 MB of entries, and we put most of those down to its inbox of 64 MiB, which counts three times:
the messages that wait, those of the turn in progress, and those of the last turn, which Raft keeps until it hears of their sync. The inbox now holds 16 MiB, and the follower took 721.

A rebuild of the same table on an empty disk took 210 MiB on that node, and 512 on the larger of the others, which includes filling the table (one run).

**Cost.** A peer's stream waits sooner for a shard that is behind, and holds up that peer's messages for other shards meanwhile. A follower that is far behind reads entries that it has only just written.
Neither was measured. No format or message has changed.

**Tests.** `TestALeadersReadsAheadAreBoundedForTheShard`, `TestReadsForAFollowerThatHasGoneHoldNoMemory` and `TestAFollowersEntriesAndItsBatchAreBoundedForTheShard`. Each fails with its part of the fix taken out.

**What is open.** `TestACatchUpOfManyPartitionsTakesUnderThreeTimesTheCache` allows 768 MiB, and runs only when exploring: 721 is too near that, and more cores raise the heap's floor. By the profile, about 310 MiB is Pebble's cache and memtables,
and about as much is garbage and freed pages. A leader's queue for each peer that is catching up can still reach 128 MiB, and only the number of such peers bounds their sum.

A bound on that sum was weighed, and not tried. It wouldn't lower the 721 MiB, which are the follower's. And a full queue drops messages, so with one allowance for all, a slow peer would get a healthy one's appends dropped, and bystanders would wait.
It would take evicting from the longest queue, across queues that each have their own lock, or a leader that holds back its appends by the room in the peer's queue (reasoned).

**Profiled again**, once a second through the test's catch-up, in the released build on four cores. Nothing in the follower grew with the number of partitions: it peaked at 730 MiB, and at 744 with twice as many partitions and items, each updated half as often (one run each).

| in the follower | MiB |
|---|---|
| Pebble's cache and memtables | 290 to 330 |
| entries | 30 to 65 |
| the buffers of flushes and compactions | up to 85 |
| garbage: a fifth of all that, and the heap's floor | about 150 |
| freed pages that Go has yet to return | 100 to 200 |
| the program's file | 44 |

The peaks don't all coincide. It allocated over 2 GiB a second, nine tenths of that inside Pebble, for blocks that each hold one large item. So the follower takes its cache and about 500 MiB, which is three times the cache only because this one is small.
The leaders, at 600 to 630 MiB, had about 60 MiB of entries in the one profile that was read. Nothing was changed. What could still be saved is garbage, at the price of collections that already come many times a second.
The sum of a leader's queues still has no bound of its own, and no run had more than one peer catching up.

**A memory limit that follows the heap was tried, and not kept.** Every 50 ms a node set Go's limit to 1.2 times its live heap and 64 MiB, so that freed pages would be returned sooner. Runs of the marked test alternated, on three cores:

| | the follower's peak, MiB | the larger of the others |
|---|---|---|
| as it is | 567, 543 | 575, 589 |
| with the limit | 685, 604 | 591, 588 |

It saved nothing, presumably since the peak comes when the live heap is largest, and the limit is then highest too. All four runs passed. They ran on fewer cores than those above, and so don't show that the test can be relied on.

**Measured again for 0.5**, on seven busy cores. In the test above the node that caught up peaked at 596 MiB, and the others, which had only taken the writes and sent them on, at 665 and 671. So most of it is not the catch-up's.

With six nodes and a cache of 32 MiB, a zone that had missed 0.4 GB caught up in 4 s, and no node passed 233 MiB. With 2.2 GB it took 17 s, and 287 MiB. The returning nodes each used about 1.6 cores throughout and the others next to none, and nothing was late.
So the 90 s that [4.4 GB once outlasted](../cheaper-repairs.md#on-real-processes) were probably for want of CPU. `TestAZoneThatIsTenTimesAsFarBehindCatchesUpInTheSameMemory` allows the cache and 384 MiB at both 0.4 and 4.4 GB. Only its smaller case has been run.

## Compactions' debt

**How it showed.** Once 200 flushes wait for a compaction, Pebble stalls every write of every partition, and nothing was refused before that.

**Fix.** From 100 the store calls itself full, until it is down to 75, and from 150 spent (`store/disk/debt.go`). So its node hands over what it leads, and is sent only the entries that a majority needs.
A partition with two such nodes refuses writes, and serves reads.

**Cost.** The refusal and the alert say that the disk is full. Only the node's log gives the true reason. If it lasts for `--grace`, control moves replicas off the node.
Debt in the lower levels stalls nothing by itself, and is still not a reason to refuse.

**Tests.** `TestWritesAreRefusedBeforeCompactionsDebtStallsThem` and `TestTheStoreTakesWritesAgainOnceCompactionsHaveCaughtUp`, which hold compactions up. No real flood was run for long enough to reach the limit.

## Attacked afterwards

**Idle leaders used up the shard's bound.** A leader keeps applied entries in memory for the end of a replay, and let go of them only when it next applied one. If the partition fell idle after a rebuild, they stayed.
Under the new bound a few dozen large ones would leave nothing for the shard's other partitions, and by reasoning a busy partition's rebuild could then not end. They are now released at the end of every turn, at no cost
(`TestALeaderThatFallsIdleAfterARebuildKeepsNoEntriesInMemory`).

**What held.** 2,300 seeded runs of shards with crashes, splits, merges and snapshots committed the batch after every turn, kept 300 bytes of entries, and read ahead for one partition at a time. None lost a write or diverged, and all caught up but those whose old disks must wait for an operator.
Three real nodes with `--cache 32` on four cores took 1.5 GB of random items in a minute, and one was then refilled from nothing. None called itself full.
