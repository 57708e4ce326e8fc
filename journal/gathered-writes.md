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

