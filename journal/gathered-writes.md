# Gathering writes before Pebble

**Decision.** A batch's writes, other than Raft's entries, wait in an ordered layer in memory. A goroutine gives the layer to Pebble as one sorted batch, after 100 ms or 1 MiB. Readers look through the layers, and never wait for that.

## The problem

[The ring](ring.md) took entries out of Pebble, but every record still made a commit there: its link, the deletion of the last link, the replicas' records, and before each sync a stamp. In a cell on separate machines that was 6.7% of a node's CPU, nearly all of it searching the memtable's skiplist through cold memory, on the shard's thread and under the history's lock.
Most of those keys are written again within a millisecond.

## The options

1. **A hash table**, drained sorted after 1 s or 4 MiB, was the prototype. It saved 7% at 5,000 a second and 3% at the peak. But whatever needs order had to drain it first: a `Query`, a view, a range deletion. That would be about 10 ms at the worst (reasoned), and a view is taken on the shard's thread.
2. **A second hash table, by the key's hash**, would let a `Query` find its rows. It does nothing for views and for wider spans, and a hot key's chain has no bound. It wasn't built.
3. **A B-tree** costs more for each write, and needs no sort. A clone is free until it is written, so a scan or a view takes one and merges it with Pebble's iterator. It can hold range deletions too. A batch reads its own writes through the same type, so Pebble's indexed batches went.

We built the third. Inserting into it is 0.7% of a node's CPU at 2,500 requests a second, which bounds what a hash table could still save. The drain is 2.1%, and is off the shard's thread.

## Why it is safe

- **The tree is still a prefix of the ring.** A drain is one Pebble batch, with the link of its last record, and drains are in order. Recovery and the formats are unchanged, so this needs no level, and release 0.4 opens the same folders.
- **Whatever goes straight to the tree drains first:** a batch of over a quarter of the limit, old entries that leave the ring, and an ingestion. So do flushes and compactions that are asked for.
- **A reader sees one moment.** It takes Pebble's state and then the layers, and no layer is retired in between. A layer that Pebble already has only repeats it.
- **Memory is bounded.** At twice the limit a commit drains by itself, and so waits for Pebble as it did before.

Reading the prototype, we found a bug that no test showed. The store counts what it owes to the next flush, and subtracts what each flush took. Writes that were overwritten in the layer were counted and never flushed, so a busy node would in time have called its disk full.

The tests that fail every call on the disk, and the power cuts, are unchanged, except that those which flush or compact Pebble directly drain first. Otherwise they would have made emptier files.

## What it gains

Builds ran side by side on an idle machine, as in [naps](naps.md#raw-calls-or-ordinary-ones).

| nodes' CPU for a request, µs | without | with |
|---|---|---|
| At 5,000 a second, on five cores | 472, 468, 475 | 450, 444, 455 |
| On six | 458, 463, 464 | 438, 452, 449 |
| At the peak | 62, 65, 58 | **64**, 60, 57 |

That is 4% at the fixed rate, and about as much at the peak if each run is set against its own router. The p99 at 5,000 was 5.2, 5.5, 4.7, 6.1, 4.2 and 4.3 ms, against 6.4, 5.3, 4.9, 6.2, 4.2 and 4.0.

## The smaller savings, which were left out

Each was tried on top of huge pages, naps and gathered writes, in three rounds side by side. The figure is the nodes' CPU over that of the same run's router, which the change doesn't touch, as a change from the build beside it. They are in [one patch, behind switches](../experiments/cheaper-nodes/small-savings.patch).

| | at the peak, % | at 5,000 a second, % | why it was left out |
|---|---|---|---|
| Fewer allocations for keys | +5, +2, −2 | −2, 0, −1 | It doesn't show. |
| One log entry for a turn's writes | −2, −1, −2 | −1, +1, +2 | It hardly shows, and an entry is now also what a stream dates. |
| An item cache eight times as large | −7, +5, −7 | +2, +1, −2 | The benchmark's items happen to fit in it, and it takes 64 MiB a shard. |
| `O_DIRECT` with `O_DSYNC` | +5, +2, −3 | −1, −3, −4 | Unscaled it is 1%. Catch-ups would read the disk, and the writes would pass by the tests' failing disk. |
| **A filter of all request IDs, and writes evaluated in their own turn** | −10, −4, −6 | −4, −2, −3 | See below. |

The last one shows. But as tried, the filter is filled by a scan at each start and never forgets, a key that it misses would apply a write twice, and the simulation's store has none, so no seed would take the new path. In a cell, all reads of the store but those of items were under 1% of a node's CPU.
It needs a filter for each of the two volumes of IDs, dropped with its volume, and a simulated store that answers the same question. That is the next saving to build.

## What is left

With huge pages, naps, gathered writes and the router's changes, [the peak](../docs/performance.md#speed) is 1.45 times etcd's, and a request at 5,000 a second costs 0.63 of its CPU. **The targets were 2.2 and 0.45, and both are missed.** The prototypes had reached 1.9 and 0.5.
They had the five smaller savings too, and a third replica that waits. They also marked their heaps for huge pages, and gathered for ten times as long. We didn't run them beside this build, so we can't divide the gap among those.

Tournaments in the same call, in turn with `af5ca1a1`, gave bystanders' reads a p99 of 2.6, 2.9 and 3.0 ms in the calm against 10.7, 3.1 and 3.0, and of 4.4, 4.4 and **4.7** in the surge against 63, 5.5 and 4.6. The host withheld much CPU in the older build's first run.

The floor is a program that only sends the packets, signs, seals and syncs, on the same kind of machine.

| µs for a request | the floor | nodes | router | control | over the floor |
|---|--:|--:|--:|--:|--:|
| At the peak | 12 to 13 | 44 | 39 | 2 | 6.8 times |
| At 5,000 a second | 152 to 186 | 402 | 115 | 32 | 3.2 times |

This is one `perf` profile of the nodes, at 2,500 requests a second on 50 tables, on a busy machine:

| | % |
|---|--:|
| Sleeping and waking: Go's scheduler 12, the loops 7, the monitor thread 4 | 23 |
| Sending and receiving, with TLS and encoding | 20 |
| Raft: its steps, `Ready`, messages and the log | about 15 |
| Syncing | 12 |
| Admission, and taking requests in | 7 |
| Committing to the ring and the layer, and draining it | 5 |
| Applying | 4 |
| Evaluating writes, and reading the store | 2 |
| All else | 12 |

Allocating is about a tenth, spread over those rows: roughly 190 objects for a request, of which no one site makes over 8%. So nothing large is left that does no work. What remains is to send fewer messages for a request, or to make each lighter than Raft's and protobuf's structures allow.
Control's part is fixed, and is mostly its catalog's heartbeats, for each of which it lists and reads its log.

In production's shape the target was a third less CPU. In `--preset streams` the whole cluster took 1,332, 1,197 and 1,111 µs for a request, against 1,539, 1,451 and 1,388: **13 to 20% less**. That was before huge pages were paced, and before the loops' sleeps had a kernel timer.
**Not timed on an idle machine:** `--preset nodes`, bystanders' p99 through a failover, and `--updates` over TLS. In one profile of the last on a busy machine, compiling the updates was 13% of the router's CPU, and evaluating them 8% of the nodes'.
