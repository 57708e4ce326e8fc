# Huge pages

**Decision.** Each role has a goroutine that asks the kernel to collapse its code, and each 2 MiB of its memory that is at least seven eighths in use, into huge pages. Nothing is marked `MADV_HUGEPAGE`.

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
- The first version searched whenever the process had made 64 faults. In a quiet router, whose heap grows slowly toward its floor, the search was 1.8% of all its CPU. It now waits for 4 MiB, and rests 200 times as long as the last search took.
- The code's pages are in the page cache, and all processes of one binary share them. Each then shows all 53 MB as resident. That part needs a kernel and a file system that can collapse files.

