# Measuring without flattering

The number that matters is a ratio of two p99s of a few milliseconds, with a limit of 1.1. A benchmark can get that
wrong in either direction. Anything that adds to both p99s pulls the ratio toward 1, and so passes a store that should fail.
Anything that the surge does to the *generator* fails a store that should pass. This is how each such leak was looked for.
[docs/benchmarks.md](../docs/performance.md#running-the-benchmarks) describes the result.

Every figure here is from a 32-core virtual machine on which other programs kept 7 to 24 cores busy. Medians are
steady there. Tails are not, and the figures show it.

## Pacing: a timer that is a file descriptor

Latency is timed from when a request was due, so however late the generator wakes is added to every request.
An idle Go program sleeps in `epoll`, whose timeout is in whole milliseconds. [experiments/generator](../experiments/generator)
woke a loop for 2,000 random arrivals a second, three times each way:

| sleep | late by, p50 | late by, p99 |
|---|---|---|
| `time.Sleep` | 549, 541, 565 µs | 1.1, 2.7, 3.4 ms |
| read a `timerfd` | 45, 43, 28 µs | 0.14, 3.5, 0.32 ms |

A strong read takes about 0.9 ms at the median, so `time.Sleep` would have been over a third of what was measured, and a real slowdown
of 1.16 would have read as 1.1. We use the `timerfd`. The p99s of 3 ms and more came with either, and are most likely other programs' time slices.
Spinning would be more precise still, but costs a core for each stream (reasoned, not run).

## The measured keys get a process of their own

The same experiment sent 2,000 measured requests a second to a server that does nothing, and then added a flood of 100,000 a
second. The generators had four cores in all. Streams had their own pacing, workers and connections both times.

| the flood comes from | measured p50, calm | measured p50, flooded | p99, flooded |
|---|---|---|---|
| the same process | 0.20, 0.25, 0.21 ms | **35, 54, 53 ms** | 254, 86, 188 ms |
| another process, on other cores | 0.18, 0.18, 0.17 ms | 0.27, 0.25, 0.24 ms | 6.4, 6.0, 4.3 ms |

Separate goroutines and connections are not enough: a busy generator has one set of run queues, and the measured requests wait in them.
Part of the gain is the pinning, which one process can't have. The rise that is left, from 0.18 to 0.25 ms, may be the server's.

## Every attempt is kept

We first thought of HDR histograms. We keep a 48-byte record of every attempt instead, and sum nothing until the run is over (reasoned; only this was built).
Who is a bystander is known only afterwards, when the keys have been located. So is who led a partition when its node died, and
whether a read was stale. With records, each of those is a filter, percentiles are exact, and recordings from several machines merge by
concatenation. The price is memory: a million attempts take 48 MB, and judging them a few times that.

## What the hot traffic replaces

If the surge were simply added, the total would more than triple, and the ratio would measure load, not heat. If the measured players' rate fell
as the hot keys' rose, the surge's p99 would be of fewer, luckier requests. So there are two kinds of ordinary player: 30% who stay,
and are measured, and a crowd of 70% whose requests move to the hot keys. An opening at twice the budget can't keep its total, since the calm
has to fit the budget. It says so, and its ratio includes the extra load.

Reads over 12 million possible players would nearly all find nothing, which is cheap and checks nothing. Filling 12 million items takes over an hour at the
table's budget, and a small filled set makes each key warm. So writes go to any player, and reads to players who were written earlier in the run.

## Where it did flatter

- **177% of the room.** The first run with tenfold retries reported that hot keys were served 5,463 units a second out of a possible 3,087.
  The generator had fallen 5 s behind, and requests were counted in the second in which they were *due*, so work done after the
  surge was credited to it. Latency belongs to when a request was due; throughput is now counted by when it was answered. A test serves the hot keys late and expects a miss.
- **A surge that was lighter than the calm.** Hot items had 512 bytes and calm ones 1,172 on average, so the same number of requests
  meant fewer bytes. They now have 1,000. A lean remains: they cost one unit, so the plot of admitted writes falls from 80% of the budget to under 60%
  when the surge begins. `--hot-size 1200` leans the other way.
- **Bursts and steady keys were shown but not judged**, except for refusals. Then admission learned to make a suspect key wait instead of refusing it.
  On the small table none was refused, but the p99 of bursts went from 5.5 to 217 ms. A run that also had ordinary players would have passed on their p99. Every group is now held to 1.1.
- **A retry storm that was there all along.** In `failover`, clients that retry every refusal made 42,564 attempts a second before the crash and 42,573 after it. That tests a failover
  during a storm, but not a storm caused by a failover, and it raises the p99 that the fault is compared with. `--preset sudden` retries only
  what goes unanswered: 4,931 a second before a pause, and 11,304 after. Its first run found bystanders being refused that the other had hidden, probably because fast retries make hot keys easy to tell.

One guess was wrong. With large items Jain's index was 0.76, and we blamed the measure: reads and writes have separate budgets, and a key that was short only of
writes was being compared with keys that were short of both. Keys are now compared within each budget, and the index is 0.71. It stands as a miss. A key's share there is
about three writes in the whole window, so chance may explain it; that hasn't been tested.

## The noise is larger than the target

`--preset no-surge` runs an opening in which nothing happens. On this machine, with 17 cores busy elsewhere, two such openings gave bystanders' reads ratios of **1.04 and 1.63**.
So no ratio taken on a shared machine says anything about a limit of 1.1, whether it passes or fails. Worse, noise raises the calm p99 (from under 3 ms to over 20 ms across these runs), and can hide a real
slowdown. Reports therefore measure what other programs used, and warn. Counts of refusals, units and partitions were steady all the same.

## Checking the instrument

- The same generator gave etcd 3.7.4, on 11 cores with 20,000 keys, 55,917 requests a second at 117 µs each, and 832 µs each at 5,000 a second. An earlier, separate
  measurement on 9 cores had 64,000 to 82,000, 84 to 96 µs, and 761 to 883 µs.
- The generator costs 23 to 36 µs a request at the peak, and about 100 µs at 5,000 a second.
- Its tests run it against stores that lose items, damage a byte, mix up keys and apply what they refuse, and against one that stalls.
  The judge's tests spoil a perfect recording in one way at a time, and expect exactly the matching target to be missed.

## Known limits

- A stream has at most 4,096 attempts in flight in one process. A store that holds requests for seconds exhausts them, and the
  rest go out late. That is charged to latency, and warned of, but the store then sees less concurrency than unlimited clients would give it.
- A read is checked for staleness only against its own generator's writes.
- The budget's windows are of answers as clients got them. Answers that are bunched can make a window look fuller than it was at the leaders.
