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
