# Starvation: rank decides how much, but shuts no key out

## The problem

[The simulation](simulation.md) requires that one fault at a time stops no key's writes for 1.5 s. It failed 2 of 10,000 seeds, and in both the probe's key had been
refused as hot, having never had the calm in which to earn [a habit](habits.md). We concluded that a key must be able to earn a habit at a limit, found no safe way, and left it.

That was the wrong question. The key sent 10 writes a second to a partition that was over its ceiling, so it was fair to call it hot. The fault was that a hot key's share came to **nothing**.
Ranks are strict, and after a failover the keys that rank higher have a backlog, which retries keep topped up.

Two seeds say little, so we measured the whole tail instead: for each seed with one fault at a time, the longest gap between two of the probe's writes. After the first two steps below, we took the 30 worst and
printed when the fault came, when the election, and what the key then waited for. That showed three causes, and the one that we had blamed was the rarest.

| cause | cure |
|---|---|
| After a one-way cut the election came 200 ms later than after any other fault. It was in 24 of the worst 30. | A peer that talks but has heard nothing new is given up a second after the last stamp that it echoed, not after the echo's arrival. |
| At a new leader, a steady key's first request lost its place when its second arrived, and waited up to 0.4 s behind everybody's later ones. | It keeps the rank of a first request. |
| A hot key, or one that only a habit excuses, got no turn while those above it had a backlog. | A reprieve, out of a ration. |

## The ration

A busy key that has had no turn for 250 ms may have one request ranked like a cold key's. All such requests for a table on a node share a tenth of its ceiling or slices, and at most 16 units a second.
The longer a key has starved, the further ahead it may draw, so no queue of the starving is needed. It replaces a narrower rule, for keys that a new leader doubted.

The first version cost bystanders something. As a surge opens, hundreds of keys starve at once, and the ration went to them just when tokens were scarcest.
So there is no ration unless it could go round all the busy keys in 1.5 s. `go run . habits` in `experiments/admission`, bystanders that waited over 100 ms, and runs with a refusal:

| opening | before | a ration for all | only if it goes round (chosen) |
|---|--:|--:|--:|
| one partition | 0.11%, 3 of 200 | 0.16%, 3 | 0.12%, 3 |
| its hot keys had 1 a second | 1.46%, 12 of 30 | 1.69%, **15** | 1.46%, 12 |
| a small table | 0.03%, 0 of 30 | 0.08%, 0 | 0.03%, 0 |
| its hot keys had 0.5 a second | 0.51%, 0 of 30 | 0.73%, **2** | 0.51%, 0 |

A later, harsher model (a small table whose bystanders alone nearly fill the write budget, with a throwaway program) shows that it still isn't free: their p99 wait was 169 ms with reprieves and 154 without,
and where they were already being refused, 1,046 were in place of 951. We kept it, since it is what ended the simulation's failures.

So in a real tournament a hot key can still go without for seconds. The ration serves the common case of a few busy keys and a backlog.

## Each step

Of seeds 1 to 10,000, 2,482 have one fault at a time. Every change sends them down new paths, so a difference of two or three means nothing.

| | gaps over 1.2 s | over 1.3 s | over 1.4 s | seeds failed |
|---|--:|--:|--:|--:|
| before | 87 | 23 | 7 | 2 |
| a ration for hot keys | 84 | 30 | 6 | 1 |
| and a first turn at a new leader | 86 | 27 | 4 | 1 |
| and the deaf peer given up sooner | 51 | 7 | 0 | 0 |
| the ration only if it goes round, and by each partition's share | 53 | 3 | 1 | 1 |
| by the node's slices instead, and a first turn for suspects too (30,000 seeds) | 124 | 12 | 3 | 1 |
| the ration also for keys that a habit excuses (30,000 seeds) | 142 | 9 | 1 | 0 |

Those seeds had guided the work, so we then ran 100,001 to 130,000, which none of it had seen. The later commit also has other changes to elections and minting.

| | gaps over 1.2 s | over 1.3 s | over 1.4 s | longest | seeds failed |
|---|--:|--:|--:|--:|--:|
| `a707217` | 277 | 86 | 21 | 2.19 s | **11** |
| `3b7f492` | 139 | 9 | 0 | 1.39 s | 0 |

These sweeps stop when the faults end and skip the other checks. [`experiments/starvation`](../experiments/starvation) has the program, and the ration for all as a patch to the final code.

## Weighed, and not built

- **Learning a habit at a limit, from what is admitted.** Habits would then add up to the whole limit, and the ordinary class would be full of hot keys.
- **A new leader's ceiling starts full after an outage.** It would clear a backlog at once. But a leader that is cut off from its followers serves eventual reads almost until it is replaced,
  and could spend its own half second just before. The ceiling is a hard limit.
- **Giving peers up after 0.9 s.** It gains 100 ms after every fault, and takes as much from the stall that a node can survive.

## Bystanders throttled around faults

The torture counts bystanders that are throttled during a fault, and we had guessed that backlogs released at once were to blame. We looked at all 278 of one run (seed 7, every fault once).
Each had taken 2.5 s or more, and all but a few over 3.7 s. They had been sent during faults that leave partitions without a majority, and ran out of time while the new leader minted tokens for the
backlog. So they are the tail of an outage, reported as `table-budget`. No single kill, pause or cut caused one.
