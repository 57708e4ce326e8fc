# The scheduler: one classifier, one queue, one rule for waiting

[Fairness](../docs/fairness.md) says what it is. This is how it came about. It replaces most of what [heat](heat.md), [habits](habits.md), [starvation](starvation.md)
and [failover-queue](failover-queue.md) describe. The old admission is the product at `ae1730a`, which also has the model and the program that print the tables below.

## The problem

Bystanders weren't refused, but they waited. On real processes their p99 rose 126 times with hot items of 32 KB and 11 to 23 times on a small table, and the time went on tokens ([intervals](intervals.md)).
Admission had ten mechanisms that ranked a request and six that promoted one, and requests waited in eight queues, each written apart.

The model didn't show it, since its openings weren't the benchmark's. So first it got the benchmark's own rates, sizes and tables (`model.Presets`). It then agreed: 7% of bystanders waited in the first 2 s with large items.

Reading the old code beside those runs gave four causes.

1. **A suspect's backlog lowered the level for everyone**, and small requests left tokens for a large one ahead of them. 300 first requests of 32 units thus stopped the bystanders behind them.
2. **Size counted for too little.** A read of 32 KB costs 8 units, next to a bystander's write of 6, so by price they were alike. By bytes they aren't.
3. **Hot keys could take the buckets down to 45%** of a third of a second, which left a small table's nodes a dozen tokens each.
4. **Hot keys waited**, for up to a second for tokens and four for a leader, and each held a connection.

## The first design, and where we left it

The first design had deficit round robin, classes fixed on arrival, and limits that rank nothing. All reasoned, not built:

- **Self-clocked fair queueing instead of round robin.** It needs no quantum, a small request passes a large one at once, and "who loses when it is full" is simply the last in order. One push and pop cost 187 ns.
- **Watermarks stay.** A queue orders only those who are in it, and the aim is that bystanders never are. Only a reserve that others can't take gives them that.
- **A waiting request's class is not fixed.** Waiting is how we learn: a key that comes again is convicted, and one that goes quiet is cleared. That one rule replaces acquittal and both seniorities.

## The classifier

Page's cumulative sum over a key's visits, against a cold key's rate or against its baseline. It is a likelihood ratio, so one number orders keys and convicts them, where there had been two counts, two surprises and a weight.

The first run already cured large items. What followed, in order:

| what was wrong | cause | cure |
|---|---|---|
| Jain's index 0.3 at twice the budget | Mild hot keys earned baselines from the first second of the ramp | Visits join a baseline gradually |
| One partition: 147 refused, 17% waited | All who waited were served in order of age, which threw the evidence away | Only requests with no evidence against them do |
| A table over its budget: 5.7% of those served waited 30 ms | Hot keys waited for loans | They don't at a limit that is refusing. Their share didn't change |
| 24 KB items were refused on a small table | Their size held them below the level for good, and that counted as a standing queue | Size drains like other evidence, and eight stragglers are no queue |
| 110.6% after a stall | Work paid for twice was repaid only from above the larger reserve | It is taken at once |
| The simulation: a key got nothing for 1.5 s | We had deleted the ration, hoping that it wasn't needed | A sixteenth of the limit, which is the weight that hot keys have in every queue |
| That raised the small table's waits from 0.9% to 1.6% | The same as the first time: a crowd of hot keys uses it all | Not for more than 24 busy keys |
| The simulation: busy keys flooded the ordinary class | They learned baselines in an outage, when an unknown level counts as full | A queue or a refusal also ends the calm |
| `bench failover` refused one steady key | It had been seen for 2.6 s, and we counted only the time between its calm visits | Count every interval that began in calm |
| That refused 34 on a slow ramp | Any fixed age for a baseline is too long for a new table or too short for a ramp | Judge it against how long the leader has watched, as the old code did |
| A large cold item was refused in a hiccup | Three visits made it hot, and hot keys gave up after 30 ms anywhere | Only a flood does, or a key that routers have been told of |

So two of the mechanisms that we removed came back in smaller forms, each after the failure that had first brought it in.

We also ran an evolution strategy over 23 of the constants, 33 generations of 28 trials. It gained little over the first guesses, and its best refused 23 bystanders in openings that it hadn't seen:
with one seed to a trial it couldn't see anything that rare. The constants are round numbers near its answer, with more room before conviction.

## Old against new, in the model

`go run . 10 .` in `experiments/scheduler`, with `FIRST_SEED=1000`: ten seeds that no tuning had seen when the old column was made. Bystanders' requests, old → new.

| opening | requests | refused | waited, % | in the first 2 s, % | longest wait, ms | hot keys: waited over 50 ms, % | their share of the room, % | Jain |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| packed | 38,681 | 0 → 0 | 0.03 → 0.05 | 0.00 → 0.00 | 3 → 10 | 0.72 → 0.00 | 99.7 → 99.9 | 1.00 → 1.00 |
| twice | 680,273 | 0 → 0 | 0.00 → 0.00 | 0.00 → 0.00 | 13 → 3 | 0.00 → 0.00 | 96.8 → 98.4 | 0.94 → 0.95 |
| retries | 680,273 | 0 → 0 | 0.00 → 0.00 | 0.00 → 0.00 | 16 → 10 | 0.00 → 0.00 | 97.2 → 98.2 | 0.96 → 0.97 |
| warm | 38,681 | 0 → 0 | 0.05 → 0.02 | 0.09 → 0.00 | 178 → 2 | 1.22 → 0.00 | 99.6 → 99.9 | 1.00 → 1.00 |
| warm, fixed | 25,598 | 2471 → 2082 | 1.09 → 5.73 | 3.80 → 21.51 | 2503 → 2336 | 8.36 → 4.78 | 91.6 → 98.8 | 0.49 → 0.10 |
| slow, fixed | 89,060 | 0 → 0 | 0.02 → 0.02 | 0.00 → 0.00 | 606 → 824 | 3.00 → 1.13 | 97.0 → 98.8 | 0.55 → 0.23 |
| small-table | 68,127 | 0 → 0 | 3.65 → 0.95 | 2.55 → 1.52 | 781 → 783 | 15.99 → 6.03 | 90.3 → 96.3 | 0.86 → 0.89 |
| large-items, packed | 38,681 | 0 → 0 | 1.86 → 0.02 | 6.97 → 0.04 | 1217 → 245 | 2.78 → 1.16 | 97.5 → 96.8 | 0.83 → 0.88 |
| 300 KB | 275,238 | 2093 → 0 | 3.26 → 0.04 | 6.53 → 0.04 | 1775 → 238 | 3.07 → 2.08 | 97.6 → 89.4 | 0.60 → 0.43 |
| 300 KB, packed | 38,681 | 659 → 0 | 8.71 → 0.04 | 18.06 → 0.06 | 2505 → 142 | 3.93 → 3.51 | 76.1 → 77.1 | 0.49 → 0.50 |
| sudden, packed | 33,822 | 0 → 0 | 0.02 → 0.01 | 0.00 → 0.00 | 6 → 2 | 1.70 → 0.25 | 99.8 → 99.9 | 1.00 → 1.00 |
| changing | 680,273 | 0 → 0 | 0.00 → 0.00 | 0.00 → 0.00 | 71 → 8 | 1.04 → 0.05 | 97.0 → 98.2 | 0.70 → 0.74 |
| one partition | 18,947 | 0 → 0 | 0.94 → 0.46 | 3.85 → 1.94 | 1116 → 1350 | 5.10 → 2.29 | 94.6 → 99.6 | 0.92 → 0.97 |
| twice, hot items of 20 units | 1,018,611 | 0 → 0 | 0.06 → 0.00 | 0.39 → 0.02 | 839 → 440 | 0.55 → 0.21 | 99.2 → 99.5 | 0.97 → 0.98 |
| twice, mixed item sizes | 459,662 | 0 → 1 | 0.00 → 0.00 | 0.00 → 0.00 | 0 → 0 | 0.00 → 0.00 | 98.4 → 99.7 | 0.96 → 0.97 |
| small table, twice, over 12 s | 106,378 | 0 → 0 | 1.68 → 0.82 | 0.00 → 0.01 | 1765 → 1642 | 55.97 → 4.52 | 97.8 → 95.7 | 0.31 → 0.34 |

The new column is of `b07aff2`. By then we had used these seeds in tuning, so it flatters the new design a little.
It is worse in three places: hot keys that were warm and may not split, where both designs refuse bystanders and the new one makes more of them wait;
the equality of shares with very large items or a slow ramp; and one refusal in 459,662 with mixed sizes.

## What came after

- **The guaranteed sixteenth goes to the hungriest hot key first, and a new leader needn't save it up.** Of about 20,000 simulated runs, 14 had left a busy key with nothing for too long; then 3.
- **A leader that steps down passes on its baselines.** With 300 KB items, 29 bystanders' requests were refused on real processes, and none in the model. A trace showed one steady key, whose
  partition had changed leaders just before the surge. Routers had heard baselines only from contended tables, so the new leader had none. In three later runs none was refused.
- **It isn't the last such case.** In one of three runs of `large-items,packed` at `a6e4dc9` (seed 72), 54 were refused, and in 4 of 16 more with that seed, 101 to 124:
  all as `hot-key`, from about 7.3 s to the end, which looks like one steady key. We guessed that an inherited baseline is taken for more exact than it is.
  Passing it on with its leeway (`experiments/scheduler/leeway-in-hints.patch`) did not help: 4 runs of 10 refused, against 2 of 10 in turn with them. The cause was [found later](a-quiet-past.md).
- **Giving up on a silent node has a price in calm.** At the closed-loop peak, with keys of skew 0.99 and no limit near, 19 to 107 of about 480,000 requests failed, most as `unreachable` within a few
  milliseconds of each other. That is what a stall of over 30 ms does to keys that flood. The old admission failed none.

[Performance](../docs/performance.md) has the figures from real processes.

## Should suspects wait?

They are the one miss that the model still shows. Hot keys' first few requests, which nothing can tell from a returning player's, are more than one partition or a small table can serve.
Whoever is behind them waits or is refused. Two other cures, both patches in `experiments/scheduler`, on the same seeds at `046cd16`:

| | | suspects wait (chosen) | busy suspects don't | none does |
|---|---|--:|--:|--:|
| small table | bystanders refused, of 68,127 | 0 | 0 | **31** |
| | their longest wait, ms | 694 | 691 | 132 |
| | hot requests that waited over 50 ms | 6.0% | 1.0% | 0 |
| one partition | bystanders refused, of 18,947 | 0 | **20** | **52** |
| | their longest wait, ms | 1,350 | 1,301 | 4 |
| | hot requests that waited over 50 ms | 2.3% | 0.8% | 0 |
| 300 KB | bystanders refused, of 275,238 | 0 | **4** | 0 |
| | hot requests that waited over 50 ms | 2.1% | 2.0% | 0 |

So the two targets can't both be met here: "no bystander is refused" and "no wait over 50 ms". We kept the first, which is the promise. A refused bystander's SDK would wait up to a second before it tried again, which is no better than our wait.
(The last column looks free for 300 KB only because the benchmark's bystanders are small. It would refuse any large cold item at a limit.)

## At the router

A hot key no longer waits for a leader, so most of the failover queue had nothing left to do. Its two lanes, its window, the joining of copies, and the rule that made fresh writes give way to one in doubt are all gone.

A hot request that has been sent gives up when its node has been **silent** for 30 ms, not after 30 ms as such. Otherwise a slow disk would turn every hot write into an unknown (reasoned, not run).
The price: a leader that is cut off from its followers still answers pings, so the few hot requests in its log wait until it steps down.

## Less machinery

Named constants, leaving out enumerations, and lines that aren't blank or comments.

| | before | after |
|---|--:|--:|
| queues written apart | 8 | 1 |
| ranking, waiting and shedding: constants | 113 | 71 |
| their lines | 1,914 | about 1,800 |
| all of `admission`, `heat`, `budget`, `dispatch` and `queue`: constants | 154 | 117 |

The target was half, and **it is missed**. The last row includes the pool's protocol and the detection of failures, which we didn't touch, and shared reads, which are new.
Each behavioural constant of `admission`, `heat`, `queue` and the accounts was set to a value that takes it away, to see a test fail. Of 46, eight survived. Each of those now has a test that fails without it.
We did not try `noveltyEvidence`, `roomTrial`, or the constants of `dispatch` and of the shard's inbox.
