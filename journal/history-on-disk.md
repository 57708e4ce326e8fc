# Where a history of changes should lie on the disk

Streams and restores to a time need each partition to keep a day of its changes. This page settles only whether those rows can share the items' tree. Nothing here is switched on.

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

So **the depth stays at 100, and history needs a tree of its own**, for which the model gave 7.6 against 6.1. That has not been measured on a real disk.

## Limits of this measurement

- The writers were paced at 20 MB a second, and those with history managed only 10 to 16. Garbage is freed last, so the figures for space are high, and those for bytes written a little low.
- Only 1 KB items were tried. The model says that rows under 512 bytes cost far more unless they are padded.
- A write's CPU here is the engine's alone, with a memtable so small that flushes weigh more than they would in production.
