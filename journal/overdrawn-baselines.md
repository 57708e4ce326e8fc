# Baselines that a limit has no room for

[Fairness](../internal/fairness/doc.go) has the rule. This is how we came to it.

## The problem

A key that kept to its baseline had rank 0, whatever it cost, and a player who had come twice ranked behind it. So players were refused when steady keys' items grew or their budget fell ([F66](bugs/f66-steady-keys-whose-items-grow.md)), or when keys heated up slowly ([F61](bugs/f61-keys-that-heat-up-slowly.md)).

Ranking by demand alone [had been tried](ranking.md#two-prototypes-that-lost), and refused 70 times as many. A key at 10 requests a second must still be served beside hundreds of new ones at 2. So the question is when a baseline should stop counting.

We played a grid in the simulation, with two seeds for each case: 1 to 600 keys, ramps of 0 to 60 s, items that grow eightfold, and budgets cut to 35, 45 and 60%. The limits were a pooled budget, one node's budget, a ceiling, and links.
Every option below mended the two reported cases. They differ in what they did to steady bystanders elsewhere.

## Options

These are the requests of bystanders that were refused in the scorecard's 42 shapes, unannounced, on seeds 9101 to 9103.

| option | refused |
|---|--:|
| As it was | 113 |
| Keys over an equal share of the room forget their baselines after a second | 4,717 |
| Their baselines are only set aside, for as long as they don't fit | 1,455 |
| The same, but they are blamed at once only if they are most of the demand, and otherwise after 2 s | 113 |
| The same, if the other keys count as a crowd only from 1.25 times the limit (13 shapes, which refused 30 before) | 245 |
| The fourth, with unchanged keys given the room before those that have grown | not played |
| **The same, but an unchanged key is overdrawn only after a cut in the limit** | see below |

- **Forgetting fails** because every surge passes through a moment in which the other keys fit the limit, and the steady ones no longer do. A mistake made then lasts until the surge ends.
- **The fourth option changed no cell of the scorecard, and was still wrong.** A fixed seed of the tournament's openings failed, and then 11 of 30 more with warm or slowly heating keys. Dozens of those keys have baselines, so an equal share was under 10 units a second, and steady bystanders were overdrawn with them. With the fifth option, none of 30 seeds of the two openings that had failed did.
- **The fifth was wrong too**, as an independent tester showed on real processes. Where steady keys were a third or more of the traffic, a surge's keys took all the room before they had proved hot, and up to 12% of the steady keys' writes were refused. 0.3 refused none. No shape of the scorecard has so many steady keys. So a baseline now also records what a visit costs, and a key must itself have grown to be blamed (`TestASurgeOverdrawsNoKeyThatIsUnchanged`).
- **Waiting 2 s is too long after a cut in the budget.** Up to 185 requests were refused meanwhile. A leader knows of the cut, so it doesn't wait then.
- **A player can have a baseline**, from a few chance returns. So it takes more than seven visits, or a run that would make a key hot, to be counted among the steady keys.
- **Adding up at the budget's pool** would be more exact than holding each node to its slice. It needs a new field in two messages, and so wouldn't work beside 0.3 (reasoned). In its place, an overdrawn key stays ahead of hot ones, which makes a node's mistake cheap.

## Results

On seeds 55301 and 55302, which nothing was tuned on, no cell of the 42 older shapes changed, unannounced. No table passed 108% of its budget. These are the three new shapes:

| shape | refused, before | after | p99 in ms, before | after |
|---|--:|--:|--:|--:|
| `heating` | 276 | 0 | 413 | 3.9 |
| `heating100` | 57 | 0 | 757 | 521 |
| `growing` | 753 | 0 | 1,768 | 10 |

Of the tester's seven surges beside many steady keys, six refused no bystander. In the seventh, calm traffic fills 85% of the budget. One run of nine refused 14 of the steady keys' 2,787 writes, and none of eight runs of 0.3 refused any. That was not traced. A steady key can look grown by chance, and would then be overdrawn for 3 s.

Routers' queues for full links were left alone. Before the change, the grid had no player refused there beside up to 100 keys, though some waited 1.3 s. [F82](bugs/f82-keys-with-a-past-in-a-crowd.md) has what else is left.
