# Values apart from keys

## The problem

With 5 GB on a node, each byte of items was written 23.9 times: 2.2 to Pebble's log, 10.8 as Raft entries passing through its tree, and 9.9 as items. At 225 GB that would be about 16 TB a day for each drive.

## What each option gains

A model replays one node's writes of 1 to 4 KB into a real Pebble in memory, with every size but the items' divided by 64. It overwrites 75 GB 1.2 times, and measures a further half. Each row is one run.

| memtable, MiB | files, MiB | values separated | bytes written for each | space | blocks for a get | files |
|--:|--:|---|--:|--:|--:|--:|
| 32 | 2 | no (as before) | 28.5 | 1.28 | 0.97 | 2,900 |
| 256 | 2 | no | 17.3 | 1.28 | 0.97 | 3,300 |
| 256 | 64 | no | 21.7 | 1.28 | 0.99 | 1,600 |
| 32 | 2 | depth 100 | 9.9 | 1.56 | 1.17 | 37,000 |
| 32 | 8 | depth 100 (the default `--cache`) | 10.8 | 1.57 | 1.16 | 27,000 |
| 256 | 2 | depth 100 | 7.7 | 1.55 | 1.13 | 28,000 |
| 256 | 16 | depth 100 | 8.4 | 1.58 | 1.04 | 13,000 |
| **256** | **64** | **depth 100** | **8.3** | **1.55** | **1.00** | **4,900** |
| 256 | 64 | depth 1,000 | 7.5 | 1.55 | 0.99 | 4,400 |
| 256 | 64 | depth 100, after a snapshot or an upgrade | 8.5 | 1.50 | 1.00 | 4,500 |
| 256 | 64 | depth 100, at 225 GB | 10.2 | 1.49 | 1.61 | 20,000 |

Separation is most of the gain, and the memtable the rest. **Larger files write more, not less.** They are kept for having a sixth of the files, and under half the CPU in the model.
A depth of 1,000 would save a tenth, but scatters a scan over ten times the files (reasoned). Allowing 20% of garbage, not 15%, gave 7.9 and 1.64.
In shorter runs, a base level of 256 MiB and ending files between families of keys gained nothing. Earlier work rejected 32 KiB blocks (a get took 41 µs, from 11), 16-bit filters, and request IDs outside the tree (28.5, from 29.2).

The memtable stays an eighth of `--cache` and at most a quarter of `--reserve`, and files are a quarter of it. So `dev` and small disks keep their sizes.

## What it costs

Real clusters on a 32-core virtual machine, old and new in turn, three runs each, with 300 to 500 MB on a node. That is too little to show the old build's full cost.

| | old | new |
|---|---|---|
| Bytes written for each, loading, `--cache 256` | 9.3 to 9.9 | 4.6 to 4.8 |
| The same with `--cache 2048 --reserve 2048` | 8.3 to 8.6 | 3.9 |
| Loading, MB a second, `--cache 64` | 38, 42, 36 | 52, 56, 52 |
| Scanning, MB a second, `--cache 64` | 317, 361, 313 | **136, 155, 160** |
| Reads' calm p99 there, ms (median of 12 windows) | 3.6 | **4.5** |
| Peak with 256-byte items, thousands a second | 92.7, 89.8, 94.8 | **87.1, 93.1, 85.5** |
| Restart with `--cache 2048`, s | 1.4, 1.4, 0.7 | 1.2, **2.8**, 1.1 |
| Most memory with that cache, MiB | 643 to 716 | 1,355 to 1,377 |
| With `--cache 256`: a plain build, and a release | 590 to 621, and 591 to 651 | 559 to 576, and 593 to 610 |
| With `--cache 64`, a plain build | 383 to 434 | 248 to 260 |

One run each on a busy machine, with 200 MB on a node and `--cache 32`, overwrote at 12.6 bytes for each before and 6.5 after. Space once quiet was 2.07 and 2.16.
The old build's runs at 0.94 GB outlasted the time that we allowed them, and so did one of the new build's three, so there is no comparison at that size.

We did not find why the calm p99 rose. The routers' CPU also rose in the two slow peaks, so part of that is noise. Memtables count against the cache, which the 2048 runs did not fill.
A plain build's memory fell because glibc is now held to one arena ([`malloc_linux.go`](../cmd/heatsink/malloc_linux.go)); that was not measured by itself.
Scans read ahead in each blob file, which was not measured by itself either.

**Garbage is freed last.** Pebble rewrites a blob file only while no compaction is due. Our first model let its writer run ahead, and reported 4.6 to 6 bytes written, with space at 4.15 and still growing. We took that for an effect of the files' size.
It is real under a flood: a node of 0.94 GB took 4.4 times that as the flood ended, and 2.9 once quiet, logs included. Compactions now stop resting when garbage is behind, and a disk that is nearly full keeps 5% of garbage, and a full one none.

## What Pebble 2.1.7 leaves to us

All but the last were found by reading it. [`blobs.go`](../internal/node/store/disk/blobs.go) mends each.

| what | would have meant |
|---|---|
| It checks tables as it opens, but not blob files | A store that had lost one would vote |
| It panics at a damaged footer, a missing file, or a damaged block in a rewrite | No note for the next start, so a crash at every start |
| It tells only one listener that a rewrite failed | Retries without a pause, on a full disk |
| It forgets a blob file whose writing failed | The room stays taken until a restart |
| It panics if a blob file's last write fails. Reading missed this one, and a full-size test of full disks met it | A crash as a disk fills. That write, of at most 4 KiB, now waits for room |

**Raising the format stops the store for about ten syncs**, since Pebble holds its lock through them. A new cluster got its level at control's next review, up to a second after its first table.
In one run of `TestSlowDisksCauseNoElection` that fell among syncs of 200 ms, and the node lost its leader. A cluster now has its level by its first table. `upgrade --finish` can still cause an election on so slow a disk.

Also, deleting a span read its values, which would now be a read of the disk for each entry of a log, on a shard's thread. It reads only keys.

## What bears on a log of our own

- Of the 8.3, Raft's entries are about 2.2: once in Pebble's log and once in a blob file. Items' copy in Pebble's log is 1.1 more. Rewriting values is about 3.5, and stays. So with a ring that writes 1.1, expect about 6 at 75 GB, and 7 or 8 at 225 (reasoned).
  **The earlier 3.7 to 4.0 was probably not a steady state**: rewrites begin only after about a third of the data has been overwritten. Reaching 5 needs a greater depth, more garbage, or both.
- Entries are also much of the garbage and the space in small stores, and a ring takes that away.
- Without Pebble's log, `inspect` and `adopt` no longer replay it twice, but the ring must hold up to four memtables: 1 GiB.
- The format is raised after `adopt`, in `separateValues`. A ring's migration can take the same place, behind a level of its own.
- `checkSizes`, the receipts and the chain are what prove that a tree is whole. A checkpoint's mark must be checked with them, before Pebble may write.
- Snapshots arrive with their values in the tables, since Pebble can't ingest blob files. The model shows that this costs little.
- The keys are 2% of the data, so 225 GB need a cache of over 5 GiB for one read a get.
