# One queue by rank, and a cutoff from demand

[Fairness](../docs/fairness.md) has the rules. This is how they replaced the earlier rules for waiting.

## The problem

In the [scorecard](scorecard.md)'s unannounced surges, over 2,000 of 687,000 requests of bystanders were refused, and 4,600 to 6,500 waited over a second. Announced, almost none were. So the loss was in telling keys apart.

Two things caused it. Evidence drains by a visit a second, so it had little against a crowd of keys that each come once or twice a second. And a queue that stood was given up whole, so a player's second visit was refused together with a hot key's fifth.
Each case had been given an exemption: modest, innocent and overtaken requests, probation, going first, yielding, and seven lines at each limit.

## Two prototypes that lost

Both are in [`experiments/ranking`](../experiments/ranking), on `2ebfe65`. These are 15 seeds of 30 shapes.

| | then | A: one number for all | B: one queue, the old classifier |
|---|--:|--:|--:|
| refused, of 1.53 million | 4,848 | 1,504 | 1,022 |
| took over 1 s | 8,744 | 3,395 | 4,566 |
| backlog seeds that fail, of 150 | 11 | 25 | 20 |
| those with refusals | 0 | 12 | 4 |

A also lost equal shares among hot keys. Plain least-demand-first, with no baselines or visits, refused 70 times as many as the old rules. Advancing tokens to a surge halved the refusals, but spared no long wait and cost hot keys 7% of their share.

Both let a request wait if its watermark was below the limit's mean *level*. That is why they failed after faults: a backlog empties a limit as a surge does, and returning players then starve.

## What was chosen

B's queue, with the decision made from *demand*. A backlog isn't new demand, so it refuses nobody.

1. **A surplus** counts a key's visits since a limit came near, less its baseline. It ranks the key, and never makes it hot.
2. **One queue** is sorted by present watermark. A key's rank falls while it is quiet.
3. **Demand is counted in 13 bands of rank**, and the old test for a lasting excess is applied to each band together with the cooler ones. The first that fails is the cutoff. A budget's pool adds the bands up.
4. **Behind a backlog, while new demand fits, suspects wait as ordinary keys.** That is what is left of probation and going first.
5. **Full pools are found at the budget's pool**, where the sum of all nodes' queues is exactly flat. One node's is not, since connections move to whichever node still lets them wait.

## Results

Nothing was tuned on these seeds, 7001 to 7005 of all 40 shapes, before they were played.

| | `6f839f66` | `ca6b1b4f` |
|---|--:|--:|
| refused, of 687,000 | 2,232 | 200 |
| took over 1 s | 4,602 | 2,451 |
| backlog seeds that fail, of 150 new ones (before: `b6f1a38e`). None refused anybody | 11 | 7 |
| other seeds that fail, of about 450 (likewise) | 0 | 1 |

Two faults that these showed were mended afterwards. In `warm`, 24 requests were refused because hot keys with baselines made the steady keys' line grow. And in the one seed, steady keys' retries counted as new keys' demand.
On seeds 830001 to 830005, the mended build (`aa1fde0e`) refused 225 where `6f839f66` refused 2,449, and 2,652 took over a second where 5,666 had.

On real processes, on 32 quiet cores, `b6f1a38e` and `aa1fde0e` ran `heatsink bench tournament` in turn, one `quick` opening each with seeds 411 to 413. No answer was wrong.

| opening | refused, before | after | p99 in ms, before | after | longest wait in ms, before | after |
|---|---|---|---|---|---|---|
| `crammed` | 0 | 0 | 3.4, 3.7, 2.7 | 3.0, 2.8, 2.8 | 298, 567, 278 | 476, 1,132, 232 |
| `retries` | 0 | 0 | 6.4, 5.7, 5.8 | 6.5, 6.3, 5.8 | 20, 16, 16 | 17, 17, 14 |
| `laptop,twice`, on a budget of 500 | 30, 73, 81 | 0, 1, 0 | 243, 705, 707 | 77, 1,020, 575 | 703, 1,646, 1,582 | 584, 3,002, 2,137 |

**What it costs.**

- Some who were refused now wait instead. Beside ticks, under 1% of bystanders wait over a second, where none did.
- Beside a router that keeps stalling, hot keys get 77% of the room, where they got all. That was not traced.
- After a failover in an unannounced crowd, a hot key's longest wait for a refusal rose from 0.3 to 2.1 s. That came with the fix of [F18](bugs/f18-a-backlog-before-its-leader-mints.md).
- There are fewer rules, but no less code, and the named constants went from 170 to 178.
- While old and new builds run side by side, neither hears the other's word that an excess lasts, so such requests can wait up to 3 s (reasoned).

## What each part gains

These are three to five tuning seeds, of 11 to 16 hard shapes unless a row names some. Each row was measured at its own stage of the work, so rows can't be compared with each other.

| change | without it | with it |
|---|---|---|
| Parts 1 to 3, as first written | 1,469 refused, and 1,470 over 1 s | 258 and 886 |
| The rank falls in about a second of quiet, not five | 176 over 1.5 s | 94 to 122 |
| Bursts count only while they are most of the demand | `slow500`: 107 over 1 s | 0 |
| The surplus lasts 10 s, not 5 | 298 over 1 s | 255 |
| Hotter bands are cut off sooner | hot keys waited for 90,000 s in all (the old rules: 55,000) | about 50,000 |
| Part 4 | 21 of 150 backlog seeds failed | 7 |
| Part 4 ends when demand passes the limit | `stalling`: 427 over 1 s | 76 |
| A baseline is taken to be a fifth wrong | ticks: 71 of steady keys' requests refused | 19 |
| A hot key's quiet items are mild, and routers spare up to 25 a second | `entries-budget`: 295 refused | 0 |
| Routers' lines go by the surplus too | three shapes of full links: 185 refused, and 2,920 over 1 s | 120 and 1,935 |

## What failed, and wrong guesses

- **Cutting off every band that uses over 85% of the limit** ended the long waits (432 to 5), but refused 730 where 13 had been. Refusals and waits can be traded this way, and we chose to wait.
- **Giving up any queue that had stood for 6 s** refused bystanders. A surge always keeps a short queue at the margin.
- **Judging a flat queue on each node** took a surge's for a full pool's, and missed real ones.
- **Letting the rank fall faster**, or rounding small ranks to nothing, sent the crowd to the front: up to 800 long waits, or 207 refusals.
- **Ranking at routers by the bare surplus** looked good on the scorecard, but players who come every 4 s reach any fixed count in a long surge. It refused 391 where none had been. A test caught that, and no shape did.
- **Counting large items' whole price as demand** cut off small suspects beside a surge of 300 KB items.
- **We expected one line to be enough** for ordinary keys. After a failover, steady keys' retries made it stand, and new players were refused. A surge of large items did the same to bystanders' large items. So there are four.
- **Projecting young keys' demand for the mild keys' bar** hardly helped [F6](bugs/f6-players-who-join.md): 40 refused for 45.
- A cutoff that follows a virtual queue, with no bands, was only reasoned about. It seemed unable both to pass one batch and to catch an overload in slow ticks.
