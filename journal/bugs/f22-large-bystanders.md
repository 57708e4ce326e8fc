# F22: beside a surge, bystanders with items of middling size were refused

**How it showed.** In the [scorecard](../scorecard.md)'s `large-cold`, bystanders use about half of a budget of 200, and a sixth of their writes cost 40 units. Beside a surge, 179 of their 1,477 requests were refused, all of 40 units and each after a wait of 3 s.
Announcing the hot keys changed nothing, so it was no fault of the ranking.

**Cause.** There were two ways to pay for a request that a node lacks the tokens for, and a gap between them.

- Up to 8 units, everyone leaves tokens for it, and its loan counts as a *need*, for which other nodes lend down to their reserves.
- From 0.3 s of the budget on (60 units here), its tokens are gathered from all the hosts, and hot keys yield until there are enough.
- In between it only *wanted* a loan, which is met from what lenders can spare. Hot keys take each token as it is minted, so there was next to nothing, and that expired in the pool before 40 had come together.

Three more shapes showed the gap to be wider than one case: `large-alone` (one node leads the whole table), `large-spread` (nine nodes) and `large-thin` (sixteen nodes, and items of under 5% of the budget).

**Options.** These are seeds 1 to 4 of `large-both`, `large-cold`, `large-alone` and `large-spread`, with 3,052 requests of bystanders. Each cell has those refused, and those that took over a second.

| change | unannounced | announced |
|---|--:|--:|
| none | 124, 210 | 120, 137 |
| The loan for the first such item in line is a need | 5, 116 | 0, 39 |
| That, and hot keys on its node leave it tokens | 5, 89 | 0, 0 |
| Those two, and gathering from 0.15 s | 0, 79 | 0, 0 |
| Only gathering, from 0.1 s | 0, 81 | 0, 0 |
| Only gathering, from 0.05 s | 0, 12 | 0, 0 |

Gathering from 0.05 s left `large-thin` with a p99 of 741 ms, or 1,117 announced. Counting the need as well made those 189 and 50. Having hot keys leave tokens then added nothing, so it was left out.
Gathering for everything over 8 units mended `large-thin` too, but in `large-both` it kept 70 bystanders waiting for over a second, and halved the hot keys' share. Probably the surge's own first requests, which can't be told from bystanders', use up the advances (not traced).
It would also have every node of a large table survey every other (reasoned).

**Fix.** An item of over 8 units whose key isn't hot is gathered for from 0.05 s of the budget on, and below that its loan is a need. On seeds 301 to 304, which weren't tuned on:

| shape, unannounced | refused | p99, ms | calm p99, ms | hot share |
|---|--:|--:|--:|--:|
| `large-both` | 0 | 1,928 → 216 | 4.3 | 89% → **65%** |
| `large-cold` | 71 → 1 | 2,795 → 1,232 | 209 → 6.2 | 154% → 77% |
| `large-alone` | 3 → 0 | 2,458 → 891 | 4.3 | 115% → 85% |
| `large-spread` | 42 → 0 | 2,702 → 480 | 263 → 8.8 | 145% → 101% |
| `large-thin` | 0 | 1,229 → 154 | 6.4 → 6.0 | 120% → 102% |
| `huge-slow` | 0 | 4.5 → 4.1 | 3.9 | 75% → **64%** |

A share of over 100% was the room of the bystanders that were refused. Announced, the refusals in these shapes went from 126 to none. No shape with only small items changed.
It also ended one of [F9](f9-bystanders-that-wait.md)'s waits, and the waits of up to half a second that such items had in calm, which we hadn't been looking for.

**What it costs.** In an unannounced surge of large items, hot keys get 11 to 24 points less of their room from the fifth second on. Their first requests are now advanced tokens, which the next 10 s make up for (reasoned).

**What is open.** Unannounced, an item of a fifth of a second of the budget can still wait 2 s, and a few in a thousand of those are refused. The known issues list that under F9.

## Size counts only beside other large items

A large item's first request is a suspect, so that a surge of such items can't empty a limit before any of its keys has come twice. Beside a surge of small items, that only delays bystanders.
These are their p99 in ms, on seeds 1 to 3:

| the evidence of size | `large-cold` | `large-alone` | `large-spread` | `large-thin` |
|---|--:|--:|--:|--:|
| counts in full, as it did | 483 | 1,054 | 232 | 243 |
| counts while large items are most of the demand | 289 | 797 | 210 | 194 |
| **is weighted by their share of the demand** | 356 | 827 | 48 | 103 |
| doesn't count | 228 | 693 | 42 | 92 |

The last is the simplest, and the scorecard's large shapes found nothing against it. But in the full-size `large-items, packed`, 11 of 2,611 small bystanders then waited, which `TestHardlyAnyBystanderWaitsInAnyPreset` doesn't allow. It is in [`experiments/ranking`](../../experiments/ranking).

On five fresh seeds the gain was smaller: 1,057 to 932, 1,977 to 1,525, 446 to 241, and 52 to 46. **The longest waits and the one refusal stayed**, so the bug is open.
Such an item probably waits for tokens that the first visits of the surge's keys have taken, whatever its rank (not traced).
