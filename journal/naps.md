# Naps: why they lost, and what made them safe

**Decision.** A busy loop, and a node's syncer, wait in the kernel for up to 9 ms without telling Go's scheduler. They yield once before the first such *nap*, and then every 5 ms. They nap only while that has lately paid.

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

## How long a nap may be

With that score, beside huge pages and gathered writes, in `--preset streams`:

| | nodes, µs | routers, µs | p99, ms |
|---|---|---|---|
| None of the three | 989, 946, 908 | 470, 431, 408 | 8.2, 7.2, 4.0 |
| Naps of 3 ms | 833, 714, 696 | 472, 415, 399 | **15.6, 8.0, 4.5** |
| **9 ms** | 791, 713, 663 | 456, 409, 377 | **9.6**, 5.6, 3.7 |
| 30 ms, with a yield as seldom | 852, 750, 715 | 446, 382, 365 | **13.4**, 5.2, 4.0 |

The host withheld much CPU in the first round.

## Few cores, and shared ones

That is the shape in which a mistake with Go's scheduler should show. Each build ran `bench tournament --preset laptop,quick,retries --procs 2` on six cores, beside two busy loops, with its collector as usual. No bystander was refused.

| bystanders' reads, p99 in ms | in the calm | in the surge |
|---|---|---|
| No naps | 4.2, 2.1, 2.0 | 11.9, 8.4, 9.0 |
| Raw naps alone | 2.7, **4.3**, 2.3 | 11.5, **17.6**, 8.2 |
| As they were, with no yield | 2.8, 2.0, 2.1 | 11.6, 7.8, 4.5 |
| None of the three, two at a time | 3.9, 3.8, 2.9, 2.0, 1.9, 1.7 | 8.9, 12.4, 14.3, 9.1, 8.1, 7.7 |
| All three, with naps of 3 ms | 3.3, 3.8, 1.7, 1.8, 1.9, **3.9** | **18.3**, 11.8, 5.4, 8.3, 4.6, **12.6** |

**These can't tell the builds apart**, and they don't show the old fault either, probably because a process that never sleeps never meets it. So the benchmark above is the only evidence for the cause. Hot keys waited 1.4 to 3.1 s in every build.

Two clusters on the same five cores of an overloaded machine, one with ordinary naps and one with none, had a calm p99 of 10 to 18 ms with them, which was lower in all five pairs, and the same surge. They refused 13 bystanders with naps and 6 without. [A cell on separate machines](where-the-time-goes.md#the-nodes-changes-on-one-cell) came next.

## A sleep's alarm

A loop that sleeps had set a deadline on Go's poller. Setting one of Go's timers wakes a second thread if none is in the poller, and the loop's thread has just left it. A `timerfd` among the loop's own sockets now ends the sleep.
With two clusters on the same busy cores, and 50 requests a second for each router, routers' wake-ups fell from 6.8 or 6.9 to between 5.4 and 5.8, and their CPU from 492, 522 and 522 µs to 442, 455 and 480. Nodes woke 4% more often, for no CPU that shows.

At first the timer was exact, and nodes took up to 4% more. Most of their short alarms are for an answer that comes first, so it now rounds up to a millisecond, as Go did.
