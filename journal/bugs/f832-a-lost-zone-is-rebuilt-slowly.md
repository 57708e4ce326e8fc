# F832: a lost zone is rebuilt at 20 to 40 MB a second, and bystanders are slowed meanwhile

The target is 50 MB a second for each survivor, with requests' p99 within twice the calm or 10 ms. This is what is left after [F830](f830-flushes-pile-up-behind-one-compaction.md) and [F831](f831-slow-snapshots-take-the-cache.md).

## The runs

`heatsink bench disk --nodes 6 --routers 2 --procs 4 --cores 22 --generator-cores 10 --partitions 120 --rate 15000 --parts zone --mb 700 --memory 66 --warm-up 1s --calm 3s --surge 18s`, on an idle virtual machine of 32 cores, with the builds in turn.
Both had [a trace of the store](../../experiments/cheaper-repairs/trace.patch). All six nodes shared one disk. No run that ended refused an ordinary request or gave a wrong answer.

| build | CPU-seconds that the host withheld | MB a second | writes' p99, ms: calm | rebuilding | most files for a read | least cache of blocks, MiB |
|---|--:|--:|--:|--:|--:|--:|
| Before both fixes | 771 | didn't end in time | | | 65 | 0 |
| After | 414 | 15.4 | 14.9 | 220 | 21 | 12 |
| Before | 37 | 16.2 | 10.3 | 1,168 | 55 | 0 |
| After | 11 | 20.7 | 8.6 | 21 | 10 | 23 |
| Before | 3 | 14.7 | 8.9 | 630 | 63 | 0 |
| After | 4 | 20.1 | 57.6, a stall | 44 | 10 | 16 |

These are one run each, with `--calm 4s --surge 6s` unless they say otherwise:

| MB on a node, and memory in MiB | fixes | MB a second | writes' p99, ms: calm | rebuilding |
|---|---|--:|--:|--:|
| 700, 66 | none | 24.9 | 9.1 | 23 |
| 700, 66 | F830's | 27.4 | 8.4 | 24 |
| 700, 66, with `--surge 26s` | F830's | 13.3 | 9.1 | 647 |
| 700, 66, on `tmpfs` | F830's | 37.9 | 7.0 | 18 |
| 700, 512 | F830's | 35.9 | 10.7 | 19 |
| 2,800, 266, with 28 s of traffic | both | 40.6 | 15.4 | 70 |

A rebuild that outlasts its traffic ends at full speed, which flatters its rate. With 6 s of traffic it hid the collapse too. The last row's rate was about 27 while its traffic lasted. F831's fix was not run without F830's.

## What is open

- **The survivors have little CPU to spare.** With the zone down and nothing being rebuilt, each used 2.2 to 2.7 of its four cores, and writes' p99 was already 14 ms against 7.7 in a run of 14 s. During the rebuild each used 3.1 to 3.3.
  Sending and receiving were 12% of that, and compactions 11%. The rest grows as the rebuild goes on, since each survivor ends with half as many replicas again. Even on `tmpfs`, 50 MB a second took 3.5 cores.
- **The disk is shared.** At 2,800 MB it read 600 MB a second and wrote 420. For about 8 s another process's reads then had a p99 of 12 to 21 ms, against 2 to 4, and the slowest requests spent 41 of their 66 ms waiting for a sync. No run has had a disk for each node.
- **The trial shrinks the memory, but not the traffic.** Memtables of 4 MiB fill twice a second, so values are gathered all the time. With memtables of 32 MiB, compactions took 1% of the CPU, and the p99 stayed within twice the calm.
- **A repair that is behind its deadline [may do twice the harm](../repair-deadlines.md#the-pace)**, and a zone of production's size is behind whenever it gets under 62 MB a second. The runs above are too small to be behind.
  In the budget's model, a disk of 80 MB a second then gives 47, and the p99 goes from 4.7 ms to 13.3. So both targets are missed, where one could be kept. We left that choice as it was.

**Test.** `TestALostZoneIsRebuiltInTimeWithinTwiceTheCalm` is that model, and is expected to fail. The other three causes show only in the benchmark.

## Restores and backfills

Neither fix helps them. With `--parts backfill,restore --mb 1000 --memory 95 --rate 2000 --surge 14s`, one run each:

| | restore, MB a second | its p99 over the calm | backfill, entries a second | its p99 over the calm |
|---|--:|--:|--:|--:|
| Before | 27.7 | 1.76 | 41,000 | 1.09 |
| After | 29.3 | 2.08 | 18,300 | 1.21 |
| Target | 45 | 2 | 49,500 | 2 |

A restore's nodes each loaded 8 MB a second as leaders, and wrote 85 to 100, with the allowance at 22 to 35. The slower backfill had an allowance of 53 to 88 MB a second, and the quicker one was at 184 as it ended. We don't know whether that is chance or a cost of the fixes.

We then ran `7c705abd` and `70197a2c` in turn on an idle machine, with `heatsink bench disk --parts backfill --mb 1000 --memory 95 --rate 2000 --warm-up 1s --calm 3s --surge 14s`. That has the default three nodes, and 100,000 entries, so its rates can't be compared with those above.

| | entries a second | p99 over the calm |
|---|---|---|
| Before | 11,200, 6,500, 7,400 | 1.26, 1.31, 1.64 |
| After | 7,200, 7,500, 5,700 | 1.35, 1.32, 1.39 |

The medians are 3% apart, and one build's runs differ 1.7 times. So the fixes don't halve the rate at this size, though a smaller cost would not show. The pair above was not repeated with its own flags.
