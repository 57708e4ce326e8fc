# Huge pages

**Decision.** Each role has a goroutine that asks the kernel to collapse its code, and each 2 MiB of its memory that is at least seven eighths in use, into huge pages. It does about one a second. Nothing is marked `MADV_HUGEPAGE`.

## The problem

A request's profile is flat, and at a low rate each function takes about five times as long as at the peak. Much of that is cold caches, and in a virtual machine a miss of the TLB walks two sets of page tables.
Many kernels give huge pages only on request, and Go makes none. [An earlier trial](cheaper-nodes.md#what-was-tried-and-left) gained 4 to 7%, and was left out because a fault could then wait for the kernel to compact memory.

## The options

| | for | against |
|---|---|---|
| Mark each mapping `MADV_HUGEPAGE`, as the trials did | New memory is huge from its first touch, and faults once. | With the usual `defrag=madvise`, the thread that faults compacts memory itself, and on a node the page cache has all that is free. One byte makes 2 MiB resident, even in the heap's floor, which is meant to take none. |
| Tell operators to set `enabled=always` | No code. | It is the whole machine's setting, and leaves the program's 53 MB of code on small pages. |
| **Collapse afterwards** | Only that goroutine waits for compaction. At most a seventh more memory is resident. | It takes Linux 6.1. Each page is copied once, and a fault elsewhere in the process waits for that copy. |

We didn't measure a stall in compaction. It is reasoned from the kernel's documentation.

## Details that cost a try

- `mincore` would be the natural way to see what is resident, but systemd's `@system-service` forbids it. `/proc/self/pagemap` needs only `pread`.
- The kernel collapses pages even where the operator has chosen `never`, so we read that setting.
- The first version searched whenever the process had made 64 faults. In a quiet router, whose heap grows slowly toward its floor, the search was 1.8% of all its CPU. It now waits for 4 MiB.
- The code's pages are in the page cache, and all processes of one binary share them. Each then shows all 53 MB as resident. That part needs a kernel and a file system that can collapse files.

## What it gains

Builds ran side by side on an idle machine, as in [naps](naps.md#raw-calls-or-ordinary-ones), for 5 s each. These are of the first version, which collapsed all that it could at once.

| nodes' CPU for a request, µs | without | with |
|---|---|---|
| At 5,000 a second, alone | 472, 468, 475 | 472, 459, 455 |
| With naps and gathered writes | 395, 394, 379 | 382, 382, 372 |
| At the peak, alone | 62, 65, 58 | **70**, 62, 58 |
| With naps and gathered writes | 65, 46, 43 | 61, 42, 43 |
| `--preset streams` | 1,016, 1,000, 978 | 978, 955, 957 |

That is 2 to 4% of nodes' CPU, and nothing certain for routers. The prototype, which marked its mappings, had gained 5 to 9%. In so short a run the heap is still growing, so ours pays for both the small faults and the copies.

## It raised the p99, and is now paced

In those runs the p99 at 5,000 a second was worse in four pairs of six: 6.4, 5.1, **5.3, 7.5, 4.6 and 4.2** ms against 6.4, 5.3, 4.9, 6.2, 4.0 and 3.9. [On a cell](where-the-time-goes.md#the-nodes-changes-on-one-cell) the calm's p99 was worse in three of three, with naps and gathered writes too, while the surge that followed was better.
We had thought that work in the background delays nobody. But the kernel copies the page under the lock of its mapping. A thread that kept touching the page was held for 1.1 to 1.4 ms at the median, in a small C program on a loaded Xeon. A heap that grows by 7 MB a second meets that three times a second, in each process on a request's path.

We guessed that the host's first touch of the new page was the slow part. Touching and freeing a huge page just before changed nothing (1.2 to 1.3 ms).

So the goroutine now rests 300 times as long as it has worked, which bounds the waits to a third of a percent of the time. The code is collapsed at the start, before any request. **The price is that memory follows slowly:** about 1.3 MB a second on that loaded machine, so a heap takes two minutes, and a cache of many gigabytes takes hours. A short benchmark sees little but the code's part. We didn't time this version alone.
