# Telling 1.1 from 1.2

The target is a ratio of two p99s, with a limit of 1.1. The benchmark used to give the median of a few openings' ratios, and call it met or missed. With no surge at all it
called both. We wanted a verdict that is rarely wrong, and that says so when it can't tell. [docs/benchmarks.md](../docs/performance.md#running-the-benchmarks) has the result.

Unless it says otherwise, a figure here is from a 32-core AMD EPYC virtual machine that ran nothing else, though its host did. The check is always the same: run openings with no surge,
whose true ratio is 1, and count how many 90% intervals hold 1. [experiments/intervals](../experiments/intervals) has its first form.

## First try: pool the openings, and bootstrap over blocks of time

One stall makes hundreds of requests slow together, so we resampled stretches of time, and not requests. We expected that to be enough. Two series of nine openings (5 s of calm, then 10 s more) at `7c8eb05`:

| | the nine ratios |
|---|---|
| connections of their own | 0.81, 0.85, 1.07, 1.18, 0.91, 0.93, 0.94, 1.14, 0.73 |
| game servers | 4.59, 0.98, 1.10, 1.26, 0.95, 0.90, 1.36, 1.24, 0.83 |

| block | intervals of one opening that held 1 (90% should) | their half-width, in each series |
|---|---|---|
| 2 ms, which is nearly request by request | 2 of 18 | 0.07, 0.04 |
| 50 ms | 6 of 18 | 0.13, 0.07 |
| 250 ms | 6 of 18 | 0.13, 0.09 |
| 1 s | 8 of 18 | 0.12, 0.12 |

No length of block comes near. The machine drifts over seconds, and nothing inside one window shows how the next will differ. (The 4.59 came in a series in which the virtual CPUs waited 166 s for the host's, against 16 s in the other.)

Pooling was wrong too, and in the flattering direction. All nine of the first series gave **0.85 (0.79 to 0.90)**, though their geometric mean is 0.94. A pooled p99 belongs to the worst windows, and two calms had 3.5 and 3.9 ms where
the others had 2.0 to 2.6. Those were the first opening and the last, in both series. That may be the store's own work, after the tables are made and once it holds a few hundred megabytes. We haven't traced it.

## What we kept

- Each run's latencies are divided by its own calm p99 before they are pooled. A noisy calm then spoils one run, and can't hide the rest.
- The interval is the wider of the bootstrap's and Student's t over the runs' ratios. Baselines, in which the surge never comes, add their distance from 1 to the scatter.
- Three runs can agree by luck, and one has no scatter at all. So the scatter starts from two imagined runs of 15%, which is about what we measured (16%, and 18% without the 4.59).
- Baselines are not added to the calm, though that would use their time better. A hiccup in one would lower every ratio.

It was then checked on 36 new openings (3 s and 3 s) at `7bedd5b`. Intervals held 1 for **36 of 36** single openings, **11 of 12** threes and **5 of 6** sixes. The two that didn't were too low.

The price is plain: three openings give about ±17%, and it takes thirty for ±4%. The old figures of 0.98 to 1.07, each from two openings, never showed that the target was met.

## Trying to make the machine quieter

At 7,000 requests a second most cores are asleep most of the time, and we guessed that the drift is in how fast the host wakes them. So half of those 36 openings ran beside a spinner of the lowest priority on every core, in alternating series of six.

| | scatter of the ratios | geometric mean | reads' p50 | reads' calm p99 |
|---|--:|--:|---|---|
| plain | 13% | 0.97 | 1.02 to 1.26 ms | 1.8 to 2.9 ms |
| cores kept awake | 10% | 0.96 | 0.85 to 0.99 ms | 1.7 to 2.9 ms |

The median gains a fifth, and the tail nothing. Eighteen openings can't tell 10% from 13%, so the benchmark has no spinners.

Two things did come of it. Windows of 3 s are no noisier than those of 5 and 10 s, so many short openings beat a few long ones. And the mean is 0.97, perhaps because 2 s of warm-up leave the calm a little slow. That flatters by 3%.

A twin cluster with no surge, measured at the same moment, might cancel the host's drift. It would also be slowed by the surge, through the cores and caches that they share, and that would flatter (reasoned, not run).

## Jain's index needs data too

With large items a hot key's share is two or three writes, and the index was 0.7. Keys that each have the same chance of *m* answers have an index of *m*/(*m*+1), however fair the store is. So between 0.9 times that and 0.9 the verdict is "not enough data".

## What the instrument first showed

One opening each at `7c8eb05`, which still had the old admission and the old front door. One opening resolves only large ratios. "Where" is the stage in which the slowest 1% of bystanders' reads spent most of their time.

| | ratio: own connections | game servers | longest wait, ms | where | hot keys' longest answer, ms |
|---|--:|--:|--:|---|--:|
| `packed` | 1.03 | 1.02 | 5 | | 75 |
| `fixed,packed` | 0.56 | 0.93 | 6 | | 9 |
| `warm,packed` | 0.93 | 1.05 | 7 | | 943 |
| `twice` | 1.20 | 1.25 | 48 | | 48 |
| `sudden` | 1.35 | 1.42 | 20 | spread out | 13 |
| `retries` | 14.9 | 4.6 | 96 | socket 20 ms, router 9, network 13; the node's queue 0.4 | 105 |
| `small-table` | 10.7 | 23.5 | 783 | tokens 21 ms; with game servers, pool 117 | 2,510 |
| `shifting` | 1.9 | 34.5 | 687 | tokens 8 ms; with game servers, pool 87 | 866 |
| `costly` | 32 | 5.7 (its calm was disturbed) | 262 | log 57 ms, queue 25, execute 17 | 645 |
| `crammed` | 55 | 1.19, but 217 in the first 2 s | 1,144 | tokens 367 ms | 2,511 |
| `large-items,packed` | 126 | 114 | 1,329 | tokens 617 ms | 2,055 |
| `huge-items` | 296 | 286 | 2,506, and 90 were refused | tokens 1,270 ms | 2,507 |

So there were three separate harms: waiting for tokens, the router under a storm, and evaluation on the thread that replicates. `crammed` shows why the longest wait is a target of its own: when about 1% of requests are slow, the p99 is either 1.2 or 55.

The stages come from a stopwatch in the shard, and not from sampling or from clocks compared across processes. Each process reports only durations, and takes the one inside it from its own. A request that doesn't ask pays for one header lookup and a few tests of a nil pointer (not measured).
