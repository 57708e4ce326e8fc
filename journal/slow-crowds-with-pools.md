# A crowd that heats up slowly, behind full pools

**Decision.** A short baseline counts for less the further its key has strayed past it. That is one divisor in [`thin.go`](../internal/fairness/heat/thin.go), with no new constant. Seats are as they were.

Figures are from the simulation unless they say otherwise. "105/24" means 105 of the bystanders' requests refused, and 24 slower than a second. Faults and full links are left out. [A patch](../experiments/pools/second-designs.patch) has every design behind a switch, and the command that traced them.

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

Ordering by visits gained nothing in `ticks3`. Refusing every busy key once a pool was full cut the long waits in `heating300` from 24 to 7, but refused players who had come four times.
