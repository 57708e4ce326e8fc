# Figures on the way to 0.3

What the page on performance said at `f29d5ffe`, with the runs and comparisons that [the present one](../docs/performance.md) leaves out.
Unless a section says otherwise, the store is that of commit `a6e4dc9`, on a 32-core AMD EPYC virtual machine that ran nothing else,
with all processes on that machine, and with syncs, signatures and TLS on. Misses are in bold. Runs marked † lost much CPU to the machine's host.

But for those of [announced surges](#announced-surges) and [speed](#speed), these figures are of commits before the fixes of the [bugs found after 0.2](README.md#bugs). [What the fixes cost](what-the-fixes-cost.md) has the peak and the tournament after them,
where **hot keys' longest wait misses 50 ms under `packed`, `warm`, `twice` and `retries` too**.
[What the features cost](what-the-features-cost.md) has later runs.

## A hot key costs only itself

```sh
heatsink bench suite --runs=1 --with=--baseline-every=0 --with=--seed=71 openings
```

At `8388cd8`, one opening each with seeds 71, 72 and 73. **No bystander was refused in any.** The ratio is the bystanders' p99 in the surge to that in the calm, which is about 2 ms.
The targets are no refusal, a ratio of 1.1, and no wait of 50 ms. One opening's 95% interval is 35 to 50% either way, so **these runs can't tell 1.1 from 1.3**. With no surge at all the ratio was 1.11 to 1.13.

| opening | ratio | longest wait, ms | hot keys' longest, ms | their share of the room, % | Jain's index |
|---|---|--:|--:|--:|--:|
| `packed` | 1.05, 1.03, **1.12** | 6 | 37 | 99 | 1.00 |
| `twice` | **1.26**, **1.33**, **1.32** | 10 | 35 | 97 | 0.93 |
| `retries` | **1.79**, **1.67**, **1.85** | 17 | 38 | 96 | 0.95 |
| `warm,packed` | **1.11**, 0.94, 1.06 | 7 | **102** | 99 | 1.00 |
| `fixed,packed` | 1.02, 1.02, 1.03 | **72** | **369** | 98 | 0.91 |
| `small-table` | 1.09, **1.22**, **1.16** | 47 | **3,000** | 95 | **0.72** |
| `large-items,packed` | 1.02, 1.06, 0.99 | **171** | **1,714** | 98 | **0.56** |
| `huge-items` | **1.74**, **1.60**, **1.63** | 43 | **3,218** | **92** | **0.08** |
| `sudden` | **1.99**, **1.53**, **1.67** | 19 | **101** | 98 | 0.93 |
| `shifting` | **1.28**, **1.51**, **1.24** | **311** | **806** | 100 | **0.51** |
| `crammed` | **1.15**, **1.35**, **415** | **2,395** | **2,457** | 95 | 0.96 |
| `costly` | 1.10, **1.18**, 1.10 | 8 | **405** | 99 | 0.95 |

The last four columns give the worst run. In turn with these, 0.2 had 1.81, 1.66 and 2.13 under `retries`. [The journal](earlier-figures.md#the-tournament-at-a6e4dc9) has its other figures, and those with an SDK.

- Under `twice`, `sudden`, `retries` and `huge-items` a quiet table on the same machine slows about as much, and the extra time is mostly outside the nodes.
- The long waits are for tokens, in the first seconds, while [hot keys can't yet be told from returning players](../docs/fairness.md#where-it-stops).
  In those seconds the ratio under `crammed` was **31, 1.8 and 1,247**.

### Announced surges

```sh
go run ./cmd/heatsink-lab scorecard --first 910001
```

This plays 42 hard shapes of surge in the simulation, five seeds each. The figures are from `6bc4a16b`.

| what is [announced](../docs/fairness.md#announcing-an-event) | bystanders' requests | refused | took over 1 s |
|---|--:|--:|--:|
| nothing | 718,910 | 151 | 4,148 |
| the hot keys, by a prefix | 718,891 | **0** | 619 |

About 615 of the long waits are in a shape with an outage. Unannounced, 115 of the refusals and 2,192 of the long waits are in one where twelve routers share full links.
Announced, the bystanders' p99 is within 1.1 times calm in 23 of the 31 shapes that have a calm, no fault, and only small items for bystanders.
It is up to 1.3 times where links are full, up to 1.6 times for a hot key's quiet items, and about 3.6 times on a budget of 24 or where 1,000 requests arrive within 10 ms.
[The journal](announcements.md#results) has an earlier build's figures for announcements that are wrong.

On real processes, `heatsink bench tournament --preset laptop,quick,twice --budget 500 --openings 1` refused 0, 1 and 0 of about 4,200 requests of bystanders with seeds 411 to 413. Their p99 was 77 to 1,020 ms, and their longest wait 3 s.
With the preset `announced` added and seeds 11 to 13, an earlier build refused none, and their p99 was 9 to 11 ms, against 7 to 11 in calm. That was on four cores of a busy machine, so the times are rough.

## A crowd on one key

[`heatsink bench crowd --preset NAME`](benchmark-methods.md#crowd) at commit `b99e287`, with a ceiling of 500. These are the ranges of three alternating runs each way, with 4 s of calm and, but for the sign-ups, 5 s of surge. Every answer was right, and no other key was refused.

| preset | without the tags | with them | the crowd's p99 with them | bystanders' p99 over calm, without and with them |
|---|--:|--:|--:|--:|
| `sign-ups`, share that fail | 51 to 52% | 0 | 7 to 9 ms | 0.98 to 1.14, and 1.19 to **1.30** |
| `counter`, served a second | 514 to 520 | all 10,000 | 9 to 10 ms | 1.04 to **1.32**, and **1.28 to 1.60** |
| `top-100`, served a second | 139 to 140 | all 10,000 | 18 ms | 1.00 to **1.26**, and 1.17 to **1.41** |

Each ratio rests on a few hundred requests, so it is rough. For the keys of other partitions, which had twenty times as many, it was 1.08 to **1.33** with the tags. The target is 1.2.

Six later runs, just before `7447f12`, gave bystanders **1.39 to 3.18** under `counter`, and 1.07 to **1.40** under `top-100` with its answers staggered as they now are.
In one of them **0.3% of the counter's writes were refused**, just before the key was split off from its neighbours.

## Transactions

[`heatsink bench transactions --preset NAME`](benchmark-methods.md#transactions) at commit `740dc60`. These are the ranges of three shortened runs, of which two lost much CPU to the machine's host. Every balance was exact, and nothing was refused.

| preset | the median in one partition, ms | across two, ms | over an `UpdateItem`'s median |
|---|--:|--:|---|
| `latency`: two items | 2.1 to 3.7 | 3.4 to 6.6 | 1.05 to 1.12, and 1.84 to 1.94. The targets are 1.2 and 2.5 |
| `latency,100-items` | 7 to 11 | 11 to 14 | |
| `latency,4-mb` | 95 to 203 | 69 to 138 | |

Under `prize-pool`, 5,064 players paid into one item within 2 s, with a median of 8 to 9 ms and a p99 of 23 to **64 ms**. Bystanders' p99 rose **1.6 to 2.5 times**, and that of other partitions' keys **2.0 to 2.4 times**. The targets are 50 ms and 1.2.
Calls for single items lost nothing that these runs could show: the peak was 0.97, 1.15 and 1.07 times that of `1e091b4`, which has no transactions, and differs in other ways too.

## Global indexes

These are from [`heatsink bench index`](benchmark-methods.md#index) at commit c904a8f3, with six nodes and two routers on a 32-core AMD EPYC virtual machine that ran nothing else. Every answer was right, and each index ended equal to its table.
The first three parts had three runs of 8 to 10 s each, and the backfill had one. Ratios have their 90% intervals.

| part | result | target |
|---|---|---|
| `calm` | The index is 10 ms behind at the median, and 17 ms at p99. | 50 ms |
| | A write's p99 goes from 3.5 to 4.3 ms, or 1.24 times (1.08 to 1.43). | 1.1 times: **probably missed** |
| `leaderboard` | All 2,500 updates a second are served, and the key is at most 47 ms behind. | 1 s |
| `flood` | A fifth of the 25,000 a second are served, and no other write is refused. | none refused |
| | Other writes' p99 goes from 4.1 to 32 ms, or 7.6 times (6.1 to 8.9). | 1.2 times: **missed** |
| `backfill` | A million items take 36 s, no request is refused, and the nodes' heaps don't grow. | no growth |
| | Other requests' p99 goes from 2.8 to 10.9 ms, or 3.9 times (2.6 to 5.9). | 2 times: **missed** |

At `f0104e1`, three runs of 6 s each gave the following ratios. Only the last had a quiet host. No ordinary request was refused.

| `calm` | `flood` | `backfill`, of 200,000 items |
|---|---|---|
| **1.98**†, **1.44**†, **1.58** | **20.4**†, **14.8**†, **7.3** | 1.44†, 1.74†, 1.51 |

## A noisy table beside quiet ones

```sh
heatsink bench neighbour --runs 1 --baseline-every 0 --warm-up 2s --calm 3s --surge 6s --seed 841 --preset batches
```

The ratio is the other requests' p99 during the noise to that before it, and the target is 1.2. Two builds ran in turn, with seeds 841 to 843.
No quiet table or bystander was refused, and no answer was wrong.

| preset | `1e091b4` | `99f4aa9` |
|---|---|---|
| `batches` | **6.9**, **7.2**, **9.3** | **1.77**, **1.73**, **1.73** |
| `huge` | **2.78**, **2.70**, **2.74** | **2.14**, **2.18**, **2.06** |

Tournaments of three openings with that timing, on seeds 951 to 953, gave **1.49**, **1.51** and **1.49** under `retries`, and **1.34**, 1.05 and **1.24** under `twice`. No bystander was refused. Hot keys waited up to **88 ms**, where the target is 50 ([the runs](cheaper-nodes.md#naps-lost-too)).
Part of each ratio is the machine's: beside `retries`, the p99 of a separate, calm cluster on other cores rose 1.14 and 1.53 times.

At `a6e4dc9`, single runs gave 1.05 under `regulars`, **1.20** under `scans,rich`, **1.69** under `costly`, **1.85** under `invalid`, and **1.94** beside a backup (`tournament --preset no-surge,backup`).

## Failover

These are 0.2's. A pause has since taken 444 to 558 ms, and hot keys have waited up to 400: see [the journal](overload-rules.md#what-was-measured).

`heatsink bench suite --runs=1 failovers`, one run each†. Hot keys' clients retry tenfold. No key that wasn't hot was refused.

| preset | served again, ms | target | other partitions' p99, against 1.2 | in the first 2 s | hot keys' longest wait, ms |
|---|--:|--:|--:|--:|--:|
| `crash` | 76 | 300 | 0.88 | 0.92 | **59** |
| `pause` | 413 | 500 | 1.02 | 1.06 | 38 |
| `pool,pause` | 437 | 500 | 0.92 | 1.14 | **63** |
| `cut`, at `eec71e7` | 404 | 500 | | | |

## Speed

```sh
heatsink bench peak --runs 1 --duration 5s --cores 9
(cd experiments/etcd && go run . peak --runs 1 --parts peak,rate --duration 5s --cores 9)
```

These are three runs each, made in turn on the same nine cores and with the same generator, at commit `226a060`. Heatsink's figures include its router and control.
etcd 3.7.4 has three members, and neither TLS nor authentication. No answer was wrong.

| | Heatsink | etcd | ratio | target |
|---|---|---|---|---|
| Served a second at the peak | 81,069, 93,083, 90,465 | 66,125, 66,085, 66,725 | **1.23, 1.41, 1.36** | 2 |
| CPU for each, µs | 96, 84, 87 | 125, 126, 124 | 0.77, 0.66, 0.70 | |
| of which the router's | 45, 39, 40 | | | |
| Refused at the peak, of about 450,000 | **16**, 0, **21** | 0 | | 0 |
| CPU for each at 5,000 a second, µs | 605, 596, 601 | 910, 872, 884 | **0.66, 0.68, 0.68** | 0.4 |
| of which the router's | 101, 99, 99 | | | |
| p99 at that rate, ms | 3.2, 3.0, 3.3 | 7.1, 6.9, 6.6 | **0.45, 0.44, 0.49** | 0.38 |
| A router's CPU for a refusal, µs | **29, 23, 27** | | | 12 |

Three in ten of the refusals in the last row are of writes, each of which is first checked against its request ID. [The journal](event-loops.md) says where the time goes.
When they were last traced, most failures at the peak were [of the hottest keys](packets.md#why-requests-fail-at-the-peak), which may wait only briefly. So are [those that say `unreachable`](cheaper-nodes.md#why-some-requests-are-unreachable-at-the-peak). [Separate, earlier runs of etcd](measuring.md#checking-the-instrument) reached up to 82,000 a second, and we don't know how much of that difference is the machine.

## Packets

`heatsink bench peak --preset streams`, which has production's rate on each stream. The packets are of the present design, counted on a busy machine. [The journal](packets.md) has each step.

| | `c80e2ca` | now | target |
|---|--:|--:|--:|
| Packets inside the cluster, for a request | 11.1 | **6.2** | 6 |
| of which bare acknowledgements | 4.9 | 1.4 | |

## A tournament, beside etcd

At commit `2f98932`, before admission was redesigned, we ran one opening each of `tournament --preset twice`, in which the total nearly trebles:

| | bystanders' reads: p99, calm and surge | their writes | served, of the budget |
|---|---|---|---|
| etcd, which has no budgets | 8.8 and 15.2 ms (1.7 times) | 6.9 and 11.6 ms (1.7) | 217% |
| Heatsink | 2.4 and 7.9 ms (**3.3** times) | 6.2 and 13.8 ms (**2.2**) | 105% |

Neither refused a bystander. This opening is well below etcd's peak, so it simply serves everything, and Heatsink shows no advantage in the ratio.
Heatsink's run was disturbed: the host took CPU away, and the generators' lag had a p99 of 94 ms. It wasn't repeated.

## Not measured on this design

The journal has [earlier designs' figures](earlier-figures.md#other-runs-from-before-admission-and-execution-were-redesigned) for `bench budget`, `bench scale`, go-ycsb and a run of 36 minutes. From 3 to 24 storage machines, throughput then grew by **74% of linear**, against a target of 85%.
