# Naps: why they lost, and what made them safe

**Decision.** A busy loop, and a node's syncer, wait in the kernel for up to 3 ms without telling Go's scheduler. They yield once before the first such *nap*, and then every 5 ms. They nap only while that has lately paid.

## The problem

At production's rates a request's CPU goes mostly on waking threads, and Go wakes two or more for each goroutine ([wakeups](wakeups.md), [event loops](event-loops.md)).
Naps [were built before](cheaper-nodes.md#naps), saved a fifth of a node's CPU, and were taken out: under `retries` hot keys waited up to 367 ms, against 88. Nobody knew why. The guess was that a goroutine stays queued behind a thread that naps.

## Why they lost

By the runtime's source, the guess was wrong: an idle thread steals such a goroutine after one short sleep. The cause is Go's own poller.

One idle thread waits in it, for all of the process's ordinary sockets and timers. When a sleeping loop gets a packet, that thread wakes and *becomes* the loop. Nothing sends another to the poller until the scheduler next runs, which as a rule is at once, when the loop sleeps again.
A loop that naps never enters the scheduler. Go's monitor thread would look after 10 ms, but it too is asleep in an idle process, and a raw system call doesn't wake it. So new connections, pings, deadlines and the loops' own guard all went unheard, until the next timer that the monitor knew of.

`BenchmarkAGoroutineBesideNaps` shows it. It lets a loop sleep, starts a stream of events, and times a goroutine that waits for a timer's descriptor. Two runs of 30, on a loaded machine:

| the goroutine is late by, ms | median | worst |
|---|---|---|
| No naps | 0.04, 0.08 | 1.4, 2.2 |
| **Naps as they were** | **34, 41** | **228, 215** |
| With one yield before the first nap | 0.09, 0.06 | 1.5, 12 |

A yield starts an idle thread, which finds no work and takes up the poller. We tried to turn the benchmark into a test with a limit of 15 s, which no load could fail. It passed without the yield too, so we kept only the benchmark.

## Raw calls or ordinary ones

An ordinary system call seemed cleaner: the collector needs no signal to end it, and the monitor is awake. It was as good at 5,000 a second, and far worse for a quiet process, since each first nap wakes the monitor, which then polls fifty times.

Builds ran side by side on an idle machine, each on its own eight cores, drawn at random for each of three rounds. Runs in turn had been useless: the host took away up to a tenth of the machine, and one build's peak ranged from 43,000 to 72,000. Side by side, one build's runs agree within 2% at a fixed rate.

| CPU for a request, µs | nodes | routers |
|---|---|---|
| **At 5,000 a second** | | |
| No naps | 458, 463, 464 | 130, 123, 123 |
| Raw | 422, 419, 418 | 121, 118, 115 |
| Ordinary | 424, 419, 422 | 124, 117, 117 |
| **`--preset streams`** | | |
| No naps | 1,016, 1,000, 978 | 471, 455, 447 |
| Raw | 884, 799, 793 | **515, 482, 485** |
| Ordinary | 896, 844, 841 | **853, 876, 869** |

At the peak they change nothing. A router there has 75 requests a second, and lost even by raw naps. They began after any two short waits, which is one request, and so each ended in vain, with a yield and a sleep. Now a waiter keeps a score, in which a wait that is too long costs as much as four short ones gain.

