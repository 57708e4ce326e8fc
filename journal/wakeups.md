# Waking threads: what a quiet node spends its CPU on

## The problem

At 5,000 requests a second, three nodes spent about 720 µs of CPU on each request, nine times what they
spend at the peak. A strong read crosses eleven goroutines, and on an idle machine each hand-over wakes
a thread.

## The guess, and the experiment

The guess was that those hand-overs were most of it, and that removing them would save a third or more.
So we built run-to-completion. When a shard is idle, the goroutine that read the message plays the shard's
turn itself, and then writes the answers itself, through a socket under TLS that never blocks. Under load
it falls back to the queues. It is `experiments/run-to-completion/inline.patch`.

`heatsink bench peak`, alternately, three times each, on a quiet 32-core AMD EPYC virtual machine:

| | queues | run to completion |
|---|---|---|
| at 5,000 a second: CPU for each, whole cluster, µs | 986, 997, 991 | 920, 922, 946 |
| p50, ms | 1.28, 1.30, 1.26 | 1.25, 1.25, 1.39 |
| p99, ms | 2.72, 2.89, 2.71 | 2.99, 2.92, 3.64 |
| served a second at the peak | 82,645, 84,499, 81,494 | 92,332, 88,814, 84,644 |

The host took CPU away during the last run of the second column. A third of the peak's requests were
refused in both columns, for another reason.

## Why the guess was wrong

It saved 7%. `perf` on a node with the patch showed where the rest is: 24% in the kernel's task switch
alone, 12% in `fdatasync`, 10% in socket writes, 9% in the Go runtime's monitor thread (these overlap).
A message that arrives at an idle process wakes a thread whatever we do, and in a virtual machine that is
dear. Giving each process two threads instead of 24 saved more than the patch did (986 to 813 µs).
etcd spends 760 to 880 µs at the same rate on other hardware, for the same reason.

This cost is an idle machine's. It falls as load rises, so it doesn't limit what a cluster can serve.

## The choice

We kept the queues. The patch gains 7% of CPU and some peak, but the p99 was worse in every pair, since sends
that had run side by side now run in turn. It also lets one table's slow turn hold up a connection that other
tables share, and it adds 250 subtle lines. The tail and isolation are what this store is for.
