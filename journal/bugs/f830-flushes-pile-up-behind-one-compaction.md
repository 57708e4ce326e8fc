# F830: flushes piled up behind one long compaction, and every read grew dearer

**How it showed.** While [a lost zone was rebuilt](../cheaper-repairs.md#on-real-processes), writes' p99 reached 2 s in some runs. In a small copy, the files that a read must search rose from 3 to 63 in 20 s.

**It needs no rebuild.** A log of Pebble's events showed the same while three nodes were only being loaded. The top level went from 7 layers to 35, and all that time one compaction was running, though three are allowed from 20 layers on.
That one took 9.5 s. It was gathering values from over 300 blob files, with one read at a time.

**Cause.** The store uses Pebble's scheduler without its goroutine, which would wake ten times a second on an idle node. We believed that only the ticker was lost.
But that goroutine also hears when a flush has raised the number of compactions that are allowed. Without it, a further one could start only as another ended.
That hardly mattered while every compaction was short. Since [values were separated](../separated-values.md), some take seconds.

At 100 layers the store calls itself full, so this could also have got writes refused.

**Fix.** The scheduler starts whatever is allowed after each flush ([`scheduler.go`](../../internal/node/store/disk/scheduler.go)). A second compaction is allowed from 5 layers, where [the pace](../tail-latency.md) already counts them as behind, and not from 10.
It can merge the top level's layers among themselves while the levels below are taken. An idle node still doesn't wake.

Three nodes on five cores of a busy machine were loaded with 700 MB each, as fast as they would take it, with a cache of 33 MiB. The builds ran in turn:

| | most layers in the top level, on each node | MB a second | bytes written for each |
|---|---|---|---|
| Before | 75, 62, 25; and 31, 54, 58 | 23.2, 25.1 | 3.33, 3.50 |
| After | 15, 13, 11; and 16, 31, 14 | 25.7, 26.1 | 3.62, 3.56 |

The 31 came with three compactions running, which that flood outran. The two parts of the fix were not measured apart.

**Cost.** About 5% more is written under a flood, and two or three compactions run at once more often. A full disk still runs only one.

**Test.** `TestFlushesDoNotPileUpBehindALongCompaction` holds one compaction up for good. It fails if the scheduler ignores flushes.
