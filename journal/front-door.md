# The front door: event loops, against a goroutine for each connection

All figures are from a 32-core AMD EPYC virtual machine that was **shared**: the runs had twelve cores, and the other twenty were overloaded.
The same build varied by a quarter from run to run, and each figure is one run. Trust the directions that repeat.

## The problem

Under tenfold retries bystanders' p99 rose two to six times, and mostly in the router. Each connection had a goroutine, which ran when Go found it, so a
bystander waited behind every hot request that came just before it. A refusal cost about 33 µs, and left garbage whose collection had thousands of stacks to scan.
The aims were 12 µs and no allocation for a refusal, 1.1 times for bystanders, and half the CPU for a served request. **Only the allocation was reached.**

## What was built

`internal/router/httpd` can serve in both ways with the same parser and handler, so the two differ only in scheduling. Goroutines still serve new, large and unusual requests, and all
of them where there is no epoll. `experiments/front-door/goroutines.patch` turns the loops off.

A loop reads up to 32 sockets, and handles the small requests as it goes. Refusals, and requests over 2 KiB, wait in the fair queue, of which it does under 100 µs before it looks again.
A served request has no goroutine at all: `dispatch` calls back, and the response is written by whoever read the node's reply.

Not built, only reasoned: `gnet` has no TLS, and `nbio` has its own copy of the TLS library. Go's own can be read without blocking, if the error is a temporary one.
`io_uring` would save entering the kernel and looking up the file, which were under 5% of a refusal's profile; and containers often forbid it.

## CPU

`heatsink bench peak`, the cluster on seven cores. The router's µs for each answer:

| | a refusal | served at the peak | served at 5,000 a second |
|---|---|---|---|
| before: `fasthttp` | 36, 31 | 60, 40 | 203, 222 |
| goroutines, with our parser | 27, 28 | 42, 43 | 185, 208, 210 |
| **event loops** | 22, 22, 19 | 41, 33; later 24 to 38 | 126 to 144 |
| event loops that answer with a fixed refusal, unread and unchecked (`floor.patch`) | 17 | | |

The second figures of the first two columns, and the last row, were taken within a minute of each other, with probes in all but the first row.

**So 12 µs can't be had here.** Two system calls are 58% of a refusal, and over a quarter is the kernel delivering our response to the client, which on loopback is charged to the sender. The signature is 6%
and the JSON 4%. Our own parser, with no timers or garbage, saved a tenth to a quarter, and the loops about as much again.

A served request is the same two calls (40%), the hop to the node (under 10%), and a flat remainder that looks like cache misses: nothing of ours is over 2%.
The nodes take as much again. There the memtable is 17%, the scheduler 10%, allocation 10%, and streams about a tenth, so no change to `link` or `wire` could halve the whole, and none was made.
One thing did show: each stream went through all its pending calls every 10 ms, under the lock that sending needs. That was 2% at the peak and 15% under batches. It now does so only when one may be due.

## Bystanders in a storm

`heatsink bench tournament --preset quick,retries`, one router on three cores, 33,000 to 44,000 attempts a second. Bystanders' reads, p99 in the surge, in ms; in the calm it was mostly 1.6 to 2.5.

| | p99 |
|---|---|
| before | 7.3 |
| goroutines | 5.5, 4.2 |
| goroutines, short slices | 3.7, 4.5 |
| loops, the first version | 3.9 |
| loops as they are, without short slices | 5.2, 6.4; 9.2 with no spare threads |
| **loops as they are** | 3.6, 3.2 |

Runs that another program's threads disturbed, or in which the generator fell far behind, had up to 122 ms. Eleven are left out. All had loops, as did most runs; and nine had a fault that was then mended,
the separate backlogs described below. The generator's two cores were 90 to 100% busy even in good runs.
So the ratio is about 2, and **these runs can't tell the two designs' tails apart**. The loops were kept for their CPU, and because they put the order of work in our hands.
Of the slowest 1% of reads, 0.01 to 0.03 ms is now in the handler, where it was 1.2. The rest is in the generator (0.7 to 3.8 ms), before the read (about 1), and on the hop (about 1.6).
`/proc/*/schedstat` had the router's threads waiting for a core for 2 s in every 3, while its cores were 40% idle: Linux wakes them on busy ones. We think that it stops looking for an idle core because
the machine as a whole is full, but didn't show it. A quiet machine must say what is left.

At 5,000 a second the p99 was 1.4 to 2.2 ms in five runs with loops, and 2.9 to 8.7 in six. Without loops it was 1.8 to 2.2 in three and 4.1 in one, and before, 1.6 to 2.2 in three.
Where we looked second by second, the generator was late in the same seconds, with loops and without. But the three worst runs (5.9, 8.5 and 8.7) had loops, and are unexplained.

## What the loops got wrong at first

We stamped each frame and each item of an outbox, to see where the hop's time went.

- **The sender waited for another thread.** A loop wakes the goroutine that writes to the node, and then goes on, or sleeps in the kernel with that goroutine in its queue.
  Yielding first cut the outbox's median wait from 76 µs to 19.
- **Each loop had a backlog of its own,** so a second loop found nothing to do and ended. They share one now.
- **Nobody looked at the network.** Go does so only when a thread is idle, or every 10 ms. With loops and costly requests on all three, replies waited 11 to 16 ms at the p99. A router now has three threads more than cores.
- **The kernel's slices are 3 ms.** A router asks for 0.1 ms. That lowered the quiet requests' p99 in five pairs of runs (11.2 to 7.1, 19.1 to 15.2, 8.9 to 7.3, 6.4 to 3.2, and with another small change 5.2 to 3.6).
  **It costs throughput** where roles share cores: the peak was 8 and 13% lower, and 4 and 21% when nodes asked too. The spare threads cost 2 and 12% there. We chose the tail, and left nodes as they were.

## Costly neighbours

`heatsink bench neighbour`, one router on three cores. The quiet tables' reads, p99 in ms; about 1.5 in the calm.

| | batches of 100 keys | deletes of 2 MB |
|---|---|---|
| before | 754, and a fifth refused | 17 |
| costly work takes turns on half the cores | 13, 19 | 18, 11 |
| short slices | 15 | 7.1 |
| and wasted requests stop at the router | 10.5 | 5.1 |
| and spare threads | 7.8 | 4.1 |

We expected turns on half the cores to be enough. But that half could send a node 200,000 keys or 400 MB a second, for a table with a budget of 200, and every table shares the stream.
Shedding by key doesn't see such a table. So the router counts the costly requests that leaders refuse for the budget, and past 8 MiB a second refuses them itself (`waste.go`).

That is still five to eight times calm for batches, and two to three for the deletes, against an aim of 1.2. Most of it is on the hop. Refused at once, the batches come back 49,000 times a second, which fills the router's three cores.
The first second of waste is allowed, and shows in the deletes' figure. A stream of its own for costly requests is what we would try next.
