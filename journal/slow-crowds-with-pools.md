# A crowd that heats up slowly, behind full pools

**Decision.** A short baseline counts for less the further its key has strayed past it. That is one divisor in [`thin.go`](../internal/fairness/heat/thin.go), with no new constant. Seats are as they were.

Figures are from the simulation unless they say otherwise. "105/24" means 105 of the bystanders' requests refused, and 24 slower than a second. Faults and full links are left out. [A patch](../experiments/pools/second-designs.patch) has all but one of the designs behind switches, and the command that traced them.

## The problem

[Seats](pools.md) had left 1 refusal in 16,000, on one seed, where the target is under 1 in 20,000 and no wait of a second. At `7c705abd`, two new seeds with pools and a budget of 2,000 gave **133/24 of 871,743, or 1 in 6,550**. `heating300` had 105/24 of those, `shifting` 16/0, `ticks3` 11/0 and `entries` 1/0.

We had put that down to players and hot keys whose histories overlap. So we logged each refusal in `heating300` with its key's counts, and they didn't overlap at all:

| | requests in the last 5 s | baseline | surplus, in standard deviations | rank |
|---|--:|---|--:|--:|
| Players who lost their seats | 2 to 5 | none | | 0.08 to 0.29 |
| The crowd's keys | 20 to 35 | 3 a second, from 15 to 27 visits | about 1 | 0.10 to 0.55 |

The crowd had earned its baselines on the way up. One of under 12 visits is *thin*, and is set aside while the keys that such baselines hide are much of the demand. At 24 visits it is trusted wholly. The rule was tuned on a budget of 280. At 2,000 the same keys come seven times as often, so their baselines had just grown out of it.
No key was far enough past its own to be overdrawn, either. So for 4 s the crowd held the level at 0.1, below a player's rank after one quick return.

## The designs

These are three seeds of each shape. *Steady* is `heating300` with 84 steady keys beside it. `warm` is small, has no pools, and has 12 seeds: its steady bystanders have young baselines, so it shows what a rule costs them.

| | `heating300` | steady | `heating600` | `warm` |
|---|--:|--:|--:|--:|
| Before | 149/31 | 22/6 | 0/0 | 2/0 |
| Seats are taken from the busiest keys, not the worst ranked | 11/33 | 0/5 | 0/0 | |
| That, and keys that are past their baselines together count as grown | 2/4 | **18**/1 | 0/0 | 2/0 |
| That, and a baseline is thin if its key is past it, whatever its visits | 2/3 | 0/0 | **41/118** | |
| That, and thin for either reason | 0/0 | 0/0 | 0/0 | **25/211** |
| Its visits are divided by one plus the surplus, and keys count as hidden up to a surplus of 2 | 0/0 | 0/0 | 0/0 | **82/149** |
| The same, up to 1.2 | 0/0 | 0/0 | 0/0 | **22/62** |
| **The same, up to 0.6, as before** | 0/0 | 0/0 | 0/0 | 4/0 |

The last three rows had the busiest keys' seats too. With seats as they were, the last gave 0/0 in four seeds of `heating300`.

**A wrong guess.** We hoped to delete the bound on what counts as hidden. But in `warm` the hot keys have short baselines and soon leave them far behind. They then counted toward the share, and the steady keys beside them lost their baselines for it.

The divisor leaves a long baseline alone: one of a minute at 5 visits a second would need a surplus of 12. Of the 45 small shapes, it changed the figures of three, and none for the worse beyond a few requests.

## Who loses a seat

With baselines mended, what was left for the order of seats was `ticks3`, where a player who returns with a burst ranks behind a game loop's first ticks. These are four seeds with pools. The small shapes are the six that have most steady or bursty bystanders.

| seats go first from | `ticks3` at 2,000, of 23,216 | small budgets, of 97,760 |
|---|--:|--:|
| The worst rank, as before | 19/1 | 171/392 |
| The key with most requests | 0/0 | 300/335 |
| Requests times watermark | 0/0 | 258/274 |
| Requests beyond its baseline | 0/0 | 264/517 |
| The same, but all within one burst count alike | 0/0 | 225/329 |
| The worst rank, but never a key with under half the mean rate of those seated | 4/0 | 155/753 |

Ordering by visits gained nothing in `ticks3`. Refusing every busy key once a pool was full cut the long waits in `heating300` from 24 to 7, but refused players who had come four times.

**None was kept.** Each gains a few requests at 2,000 and costs some on small budgets, where a player's burst is as large as a hot key's. But see [real processes](#on-real-processes), which we could time only after choosing. The last looked harmless, but let pools fill. In eight more seeds of a small `warm` it kept 60 waiting for 3, and got first visits refused in four.

## Results

These are seeds from 7,200,001, on which nothing was tuned, with pools.

| budget | shapes and seeds | bystanders' requests | before | after |
|---|---|--:|--:|--:|
| 2,000 | all 40, three seeds | 1,309,794 | | **7/2** |
| | the same, announced, one seed | 438,250 | | 0/0 |
| 10,000 | six hard ones and three openings, one seed | 437,550 | | **21/9** |
| | of those, `heating600` | 115,232 | 21/9 | 21/9 |
| 100,000 | three openings, one seed | 666,038 | | 0/0 |

The last row was played while [a rule for fast keys](admissions-parts.md#a-second-time-to-make-it-smaller) was missing. In it 3.5% took over 100 ms, and the longest 0.8 s, for [the known reason](pools.md#a-budget-of-100000). The 45 small shapes without pools, faults and full links included, went from 98/3,238 to 97/3,238. No table passed 110% of its budget.

- **The target for refusals is met at 2,000 and 100,000.** At 10,000 it is met narrowly, at 1 in 20,800, by nine shapes on one seed.
- **The target of no wait over a second is missed.** At 2,000 both long waits were one player's, who came six times in about 2 s, lost a seat, and was served when the SDK retried.
- **At 10,000, `heating600` has the same trouble one size up.** Its keys' baselines rest on 40 to 50 visits, and their surplus is about 0.5, so they aren't thin. They hold the level at 0.1 to 0.2 for 2 s. Seats by requests gave 1/15 there, and growth judged together 18/6.
  What the crowd's baselines share at every size is their age, of 8 or 9 s. But steady bystanders are as young in most of our shapes, so they couldn't judge a rule that goes by seconds. Announcing such a surge avoids it.

### On real processes

These are from [`experiments/pools`](../experiments/pools) at a budget of 2,000, on three seeds. Four builds ran at once, each on eight cores of an otherwise idle 32-core EPYC. No answer was wrong. All four lacked the rule for fast keys, and keys at this budget are too slow for it.

| | `heating300`, of 22,400 | `ticks3`, of 5,850 |
|---|---|---|
| Before | 12/2, 0/0, 9/10 | 9/0, 5/0, 2/0 |
| **Now** | 0/0 in all | **10/0, 6/0, 22/2** |
| And seats go first from the key with most requests | 0/0 in all | 0/2, 0/0, 0/0 |
| And quiet keys keep their seats | 0/0 in all | 37/75, 6/1, 2/0 |

So the change holds, and **`ticks3` misses both targets on real processes**, at up to 1 in 270. Its keys have no baselines, so we take the first two rows to differ by chance there. Its generator sent each tick 45 to 200 ms late, which stretches a player's burst into several visits.
**Seats by requests refused nobody there.** That is the design to take next, if it can be kept from small budgets' bursty players.

## Hot keys that wait

In `heatsink bench tournament --preset laptop,quick,retries`, a hot key's request waits 1.4 to 3.1 s. We ran it on three busy cores, and saw 1.8 s. The long waits all lay 2 to 4 s into the surge. Those that we logged, in a shorter run, were of keys with 9 to 11 requests in all. They are the tail of the surge, which comes once or twice a second, and they waited as suspects until they had proved hot.
Those clients have no pools, so no seat is cut, and no bystander was refused or waited 50 ms. It is the wait that tells such a key from a player ([F10](bugs/f10-hot-keys-wait.md)).

| | real processes, one run: longest wait, and answers over 50 ms | ten small shapes without pools, three seeds, of 113,373 |
|---|--:|--:|
| As it is | 923 ms, 81 | 9/58 |
| A busy key that is past its baseline waits only 30 ms | 433 ms, 6 | **37**/39 |
| A request is refused if its key comes again after it has waited 0.5 s | 716 ms, 105 | **15**/41 |

Neither reaches 50 ms, and in the simulation both still keep some hot keys for 3 s. Both refuse more bystanders, so neither was kept.
