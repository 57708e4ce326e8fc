# Where a history of changes should lie on the disk

Streams and restores to a time need each partition to keep a day of its changes. This page is about what those rows cost the disk. They share the items' tree, in [files of their own](#files-of-their-own-in-one-tree).

## The problem

The target is that a table with a stream writes at most 1.5 times the bytes that it does today. A model of Pebble in memory had said that history doubles them (6.1 to 11.2 for each byte of 1 KB items), and that raising `maxBlobDepth` from 100 to 1,000 wins that back (5.9). It couldn't say what scans would pay on a real disk. We had set the limit beforehand: if scans or refills lose over a fifth, history gets a tree of its own.

## The method

[`experiments/history-depth`](../experiments/history-depth/main.go) drives the real engine on a real disk. Its store stands for one partition of a full node: 900 MB of incompressible 1 KB items, a memtable of 1 MiB, and a cache of 32 MiB. It loads them, overwrites them once, and measures a further half. With history, each write also files a row, and rows older than a day's worth (0.86 times the items) go by 24 deleted spans a day. It then reads all items twice from a cold cache, by pages of 1 MB and as a snapshot does, and checks every one.

The two depths ran alternately, three times each, on an otherwise idle 32-core virtual machine. Bytes written include the ring, about 1 for each. Medians come first, and the ranges in brackets.

| depth | history | bytes written for each | CPU for a write, µs | space | scan, MB/s | refill, MB/s |
|--:|---|--:|--:|--:|--:|--:|
| 100 (today) | no | 4.1 (3.9–4.6) | 138 (133–141) | 2.42 | 69 (44–80) | 89 (85–109) |
| 100 | yes | 8.3 (7.9–8.7) | 225 (172–235) | 3.35 | 68 (63–70) | 87 (85–96) |
| 1,000 | no | 2.5 (2.4–2.6) | 100 (100–107) | 2.60 | 39 (33–48) | 40 (36–48) |
| 1,000 | yes | 4.9 (4.9–4.9) | 172 (153–217) | 3.82 | 42 (33–45) | 43 (42–50) |

The host was busy during the third pair of runs, which gave the scans of 44 and 33.

## What follows

- The model was right about writes. In one tree at today's depth, history takes **2.0 times** the bytes. At a depth of 1,000 it takes 1.2 times today's.
- **But that depth halves refills, and takes two fifths off scans**, for every table on the node, with a stream or without. Repairs are already too slow.
- Scans read only an eighth more bytes (2.6 for each, from 2.3), so we had expected them to lose about that. They lose far more. By reasoning, the cause is that they wait on ten times as many files, each with its own read-ahead. That was not profiled.

So **the depth stays at 100 for items**, and we concluded that history needs a tree of its own, for which the model gave 7.6 against 6.1.

## Limits of this measurement

- The writers were paced at 20 MB a second, and those with history managed only 10 to 16. Garbage is freed last, so the figures for space are high, and those for bytes written a little low.
- Only 1 KB items were tried. The model says that rows under 512 bytes cost far more unless they are padded.
- A write's CPU here is the engine's alone, with a memtable so small that flushes weigh more than they would in production.

## Files of their own in one tree

A second tree would need a second checkpoint in the ring, a snapshot that is installed in two trees at once, and its own share of a full disk. All that it would gain is a policy: never to gather its values. Pebble 2.1 has policies for spans, but they can only end files and keep values in place.

But it asks for its policy for values anew at each flush and compaction, just after telling its listener of the job's inputs. So files now end at the borders of the rows' family, and a compaction that has only rows is told that any depth will do (`disk/rows.go`). Recovery is untouched, since a wrong answer only costs bytes. A node that files no row cuts no file.

Each change alone, in bytes written for each byte of items. These are single runs of the program above on a busy machine, with 16 runs of rows, 600 MB of 1 KB items or 300 MB of 300 bytes, and a row as large as its item, logged in full:

| | 1 KB | 300 B |
|---|--:|--:|
| No history | 4.5 | 12.2 |
| Rows among the items | 7.8 | 18.9 |
| Files of their own, never gathered | 6.2 | 19.0 |
| And always written again as they leave the top level, which takes small rows out of the tables | 11.6 | 15.4 |
| That only while a third of the rows' bytes are small (chosen) | 6.6 and 7.1 | 13.4 |

We had expected small rows to be separated without being told. Pebble does that only if none of a compaction's inputs has a blob file, which holds just once. The 11.6 is overstated by this small store, whose second level is 64 times its memtable. The runs vary by about a tenth, so the gain at 1 KB is between a tenth and a fifth.

Two more changes keep rows out of the log. The ring quotes a row's item and patches from the entry that holds them, as it does for items, which saves one byte for each from 512 bytes on. And [a row has only the images that its view shows](keeping-a-history.md#patches).

The program now logs each entry and quotes it, as a node does. Three runs, side by side on a busy machine, with 500 MB of 1 KB items or 200 MB of 300 bytes:

| | 1 KB | over none | 300 B | over none |
|---|--:|--:|--:|--:|
| No history | 4.1 (4.0–4.3) | | 10.7 (8.7–11.9) | |
| A patch of 40 bytes: a small update, or any write under `NEW_IMAGE` | 6.6 (5.9–6.7) | **1.6** | 14.9 (14.3–15.6) | 1.4 |
| A patch of the whole item: a put of all new bytes, with old images | 9.8 (9.4–9.8) | **2.4** | 14.9 (12.9–16.2) | 1.4 |

**So the target of 1.5 is missed at 1 KB.** The least that any layout could write is the patch once in the log, and the row once: 1.3 and 1.7 times. The rest we put down, by reasoning, to rows sharing the memtable, so that items are flushed two or three times as often and reach their depth sooner. A second tree would have to take its memtable from the same memory. A full node's tree has more levels, so items alone cost more there, and the ratios should be lower. Scans of items read as many bytes with rows as without (2.2 to 2.3 for each). A day's rows took 1.3 times their size on disk, as trimmed ones wait for compactions.

## On real processes

[`experiments/history-cost`](../experiments/history-cost/run.sh) sends 8,000 puts a second to three nodes, each of which replaces all of an item's bytes. That is the worst case for old images. Nobody reads the stream. The store is young, with 30,000 items and a cache of 64 MiB, so this shows the log and the first compactions, and not a settled tree. Runs with and without a stream alternated three times at `eca98721`, on an idle 32-core machine, with the two sizes side by side.

| items | stream | bytes on each disk for a write | over none | nodes' CPU for a write, µs | over none |
|---|---|--:|--:|--:|--:|
| 1,000 B | none | 4,012 (3,902–4,073) | | 584 (559–588) | |
| | `NEW_IMAGE` | 5,031 (4,986–5,043) | 1.25 | 610 (606–637) | 1.05 |
| | both images | 7,123 (7,087–7,152) | **1.8** | 720 (677–740) | 1.23 |
| 256 B | none | 1,879 (1,755–1,913) | | 459 (453–461) | |
| | `NEW_IMAGE` | 4,503 (4,444–4,540) | **2.4** | 557 (555–573) | 1.21 |
| | both images | 3,430 (3,393–3,490) | **1.8** | 544 (511–549) | 1.19 |

The target for CPU, 1.3, is met. That for bytes, 1.5, is met in one case of four.

**Rows under 512 bytes cost more than rows twice their size**, which we had not expected to be so marked. A flush leaves them in its tables, and the compaction that takes them out also writes again all that it overlaps in the next level, which in a young store is the whole history. That is reasoned, and was not traced. Padding such rows to 512 bytes, so that the flush separates them, is the next thing to try. `KEYS_ONLY` was not measured.

One item took 10,000 combined sign-ups a second at a ceiling of 500 (`bench crowd --preset counter`, for 5 s). None failed in any run, with both images or with no stream. Their p99 was 9.0 ms (8.2–9.4) with the stream, and 8.7 (8.6–9.4) without.
