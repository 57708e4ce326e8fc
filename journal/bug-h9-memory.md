# H9: a released node took 2.6 times its cache under reads, and any node takes several times in a catch-up

**The first is fixed. The second is open**, and so is the lack of any refusal of writes for compactions' debt.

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

## In a catch-up (open)

**How it shows.** A node with `--cache 256` misses updates of 380 KB items in 192 partitions. As it catches up it reaches about 970 MiB, and the leaders 720. Before the fix above it was 1,300 and 1,100.

**Cause.** Everything is bounded for one partition, and not for the node: a leader's reads ahead (`replica/catchup.go`), a follower's entries that are logged and not yet applied (`maxTailBytes`),
and the shard's batch, to which each partition adds at least one entry in a turn. Heap profiles showed 90 MB of entries on each side, and a batch of 90 MB.

**What was considered**, and only reasoned. Dropping the oldest reads ahead beyond a budget can livelock: on a late network each is dropped just before it is asked for.
Reads must instead wait to begin, and those whose follower has gone must expire. That bounds only the leader. The follower, which takes the most, also needs a limit
on what a shard has logged and not applied, and to commit its batch between partitions' turns. Both change what is atomic or what can wait in replication, and were not attempted.

**Until then**, leave a node 2 GiB besides twice its cache, and more if many of its partitions hold large items.

**Tests.** `TestACatchUpOfManyPartitionsTakesUnderThreeTimesTheCache` and `TestWritesAreRefusedBeforeCompactionsDebtStallsThem`, both marked as expected to fail.
