# Holes: the last sync doesn't prove those before it

## The problem

[The mark](proof-of-the-latest-disk.md) names a node's last sync, and we took a disk that had that sync to have all the others. That is so after a crash, and after a folder is replaced by an old one.
It is not so when an earlier copy is unpacked *over* the folder, as `tar`, `cp` and `rsync` do, or when one file is deleted. Pebble replays whichever logs it finds, and takes a shorter copy of a log
or of its manifest for the real one. At c80e2ca such a node said that its mark proved its disk, and led: strong reads missed 1,265 of 20,000 acknowledged items, and 3,885 were gone once the others had been refilled from it.

No test saw it because every fault that put back a copy emptied the folder first. Asking the peers would not have helped either: that recovers the end of a Raft log, and these holes are in applied data.
So the proof has to be in the store, and has to work after a reboot too.

## Options

Only the last was built. The others fail on a case, not on a figure.

1. **List the files in the mark.** It is gone after a reboot. And Pebble makes, recycles and deletes files on its own threads, so the list would have to follow each step.
2. **Check that sequence numbers in the logs have no gap.** An ingestion takes numbers and logs nothing, and the manifest doesn't say which number the first log must start at.
3. **Keep a key for each sync.** It misses the batches between a log's last sync and its end, and that is just what an earlier copy of the log may lack.
4. **A chain.** Each batch writes a key of its own and deletes that of the batch before it. A whole history leaves one such key, and a gap leaves two. It knows nothing of Pebble's files, and is checked by one short scan.

An ingestion can't be a link: its files would overlap the memtable, and force [the flush that we avoid](tail-latency.md#the-disks-chores). It already carried a receipt. The receipt now stays until the next start,
and the log must have a record to match. With that check off, the test of lost files fails, as it does with the chain off.

A store of the earlier release has no chain. Its label says so, until the batch that writes the first link. A hole that was made before then can't be seen.

## What it costs

Links must reach the log in order, so commits now take turns. `BenchmarkCommit`, with four keys in a batch; three runs on a shared machine:

| threads that do nothing but commit | without links | with |
|---|---|---|
| 1 | 7.9 to 9.1 µs a batch | 10.0 to 11.4 µs |
| 4 | 4.7 to 4.8 µs | 9.8 to 10.1 µs |

So a node can commit about 100,000 such batches a second, where four shards could commit 210,000. A production node serves 2,500 requests a second. A small batch waits no longer behind a large one than it did,
since Pebble already made batches visible in order (reasoned). A chain for each shard would give the rest back, at the price of recording in each link how far the other chains had got.

## What the search found

The tests delete every file of a store in turn, and lay each earlier moment over each later one: whole, by kind of file, and at random. The store must open as some earlier moment or be set aside.
Two cases did neither, and made the node exit at every start: a lost format marker, and a table file that had been copied while it was being written. Both now count as damage.

A file that nothing needs, such as a log that has been flushed, can be lost with no effect, and the node counts at once. The torture's first `lost-file` hit only such logs, in both tries. After a restart Pebble's logs start larger the more it had to replay,
and a large one is flushed as soon as it is closed. The fault now restarts its victim twice.

| torture on four nodes, seed 1 | faults on nodes | stores set aside | violations |
|---|---|---|---|
| c80e2ca, with one restart | 3 | not counted | 917, of them 433 lost writes |
| with the chain, and two restarts | 19 | 19 | 0 |

Pebble deletes the files that its manifest doesn't name as it opens, before the chain is read. So a store that was set aside could hold less than the folder did. It is now [judged read-only first](bugs/d11-set-aside-whole-node.md).

## Control

etcd's log has a checksum that runs through all its segments, so a gap there was already found. The same search found two faults beside it.

- **A database with no log passed for an empty disk.** A lone control process then founded an empty catalog, and deleted the old one.
- **A database older than the log's last snapshot passed for whole.** It could be chosen to found the catalog, which then failed at every try.

Both are now damage: the process rejoins with another's copy, or waits if there is none.

## A mark beside the data

`--mark-dir` was accepted inside `--dir`. An old copy then carried its own proof, and 40 of 40 writes were lost. A folder on the same disk has the same fault, under a snapshot of the volume. Both are refused.
A copy of a folder above both, on a file system in memory, is still not noticed.
