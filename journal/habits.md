# Habits: telling a steady key from a mildly hot one

## The problem

With 300 hot keys in one partition, each gets about 1.2 requests a second, and the mildest asks for only 3. A bystander that has always
sent 2, 5 or 10 a second asks for as much. Only its past can excuse it. The [first rule](heat.md) was the design's: up to three times
a key's usual rate doesn't count.

`bench failover` kept refusing a few bystanders, and we blamed its short calm. Printing every request of the refused key showed a cliff.
It came at 2.56, 2.59, 3.15, 3.57 and 4.55 s, and next at 5.68, when the surge had begun. An epoch of 2 s was closed only by a request, and 4.55 was
10 ms too soon. So it had no past at all.

That looked like the whole of it. But to test the fix we gave the model two openings that it had never had: hot keys that were **warm** before
the surge, and ones that heat up **slowly**. Both are likelier in life than keys that come from nowhere, and both broke the promise outright. Hot keys had habits too,
three times their habits was more than there was, and so the ordinary class was full of them. In the worst, more than half of the bystanders' requests were refused.

## Before and after

`go run . habits` in `experiments/admission`, at d07138e and at 9d8137e. It is the production admission code in simulated time. No partition may split.
Bystanders are cold keys, returning players, bursts, and 18 steady keys.

| opening | runs with a refusal | bystanders refused | waited over 100 ms | hot keys' worst Jain's index |
|---|--:|--:|--:|--:|
| One partition, 5 s of calm | 13 → **3** of 200 | 359 → 49 of 949,522 | 0.09 → 0.11% | 0.99 → 0.99 |
| its hot keys had 0.3 a second | 30 → 0 of 30 | 54,290 → 0 of 95,638 | 11.2 → 0.35% | 0.30 → **0.61** |
| they had 1 a second | 30 → **12** of 30 | 54,982 → 215 of 95,638 | 11.4 → 1.5% | 0.36 → **0.24** |
| they heat up over 60 s | 30 → 0 of 30 | 17,017 → 0 of 262,477 | 2.2 → 0.03% | 0.06 → **0.39** |
| A small table, at twice its budget | 4 → 0 of 30 | 9 → 0 of 326,511 | 0.26 → 0.04% | 0.93 → 0.93 |
| its hot keys had 0.5 a second | 30 → 0 of 30 | 61,249 → 0 of 326,511 | 6.1 → 0.52% | 0.33 → **0.57** |
| they heat up over 12 s | 30 → 0 of 30 | 52,840 → 0 of 326,511 | 7.9 → 0.20% | 0.34 → **0.30** |

On real processes, one opening each on a busy machine, bystanders refused:

| `heatsink bench tournament --preset` | before | after the first four steps below | after all |
|---|--:|--:|--:|
| `warm,fixed --pack 2` | 895 | 0 | not run again |
| `small-table,warm --burst-share 0.2` | 254 | 31 | 0 |
| `small-table,slow --burst-share 0.2` | 484 | 119 | 0 |

## The steps, in the order that we found them

1. **Ask how surprising a key is, not how many times its usual rate it sends.** A key is hot at 3.5 standard deviations above its habit, counting the habit's own uncertainty.
   So a key with 3 s of past gets much leeway, and one with a minute gets little. Those that are excused rank by surprise, so at a limit the least likely give way first.
   Nothing is learned at a limit, and the end of the calm closes an epoch.
2. **A refusal isn't proof.** Three refusals used to cost a key its habit, so one bad second made a steady key hot for good. It now has to be above its habit too.
   With the slow ramp that alone took 1,572 refusals to 95.
3. **A light key's request gains rank as it waits**, so that nobody's habit can starve it.
4. **A new habit ranks behind an old one.** On a slow ramp no statistic helps: when the limit is reached, every hot key really is at its usual rate. What gives them away
   is that they weren't there ten seconds ago, and the steady keys were. It took the small table's 3,587 refusals in 14 runs to none.
5. **Leave tokens for a large request that is ahead.** Real processes still refused, though the model didn't. Every one of those was a first write of 6 units, and the model's items had cost 3 at most.
   Such a write was first in line, but requests of one unit behind it took each token as it came. With those sizes the model agreed: 975 refusals, and 23 with the fix.
6. **A key that keeps coming is a suspect, unless its habit clears it.** That ended the rest. It also helped the small table's bursts, which we hadn't aimed at: 1.4% of them used to wait, and now 0.4% do.

## What failed

- **Tighter thresholds.** From 4 standard deviations to 3 changed little, and without the allowance for drift, steady keys were refused in twice as many runs.
  A warm key at 3 a second isn't far enough from 1 a second for any threshold, within the seconds that matter.
- **Judging the excused together** (`experiments/admission/wary-habits.patch`). A sum over hundreds of keys is precise where one key's count is not, so when the sum had grown, a short past got no leeway.
  It was the best of all for hot keys' fairness on the warm small table (0.48 to 0.76), and cut its refusals from 55 to 9. But it did next to nothing for the slow ramp (3,587 to 2,913), where the sum grows too late,
  and refused more steady keys in one partition. Steps 4 to 6 removed those refusals without it.
- **Ranking by the length of the past alone.** It cured the slow ramp, but in a table only 5 s old every past is short: 3% of the bystanders then waited over 100 ms, in place of 0.1%. So a key's age is compared with how long its leader has been watching.
- **Blaming the overload detector.** We made it slower to fire, and not one figure changed.

## What is left

- A key needs 2 s of calm in which it was seen. One that turns steady during a surge is a newcomer like any other, and gets a hot key's share.
  The three runs in the first row are of that kind or close to it: we didn't trace them.
- If the hot keys filled most of the limit before the surge (the third row: 92%), steady keys can still be refused. Cold ones weren't.
- Where hot keys have habits, the mild ones keep more than an equal share.
- On a small table with warm hot keys, bystanders aren't refused but they do wait in the first seconds: their reads' p99 rose 86 times in the run above, and one waited 726 ms.
- A key that a new leader only doubts gets one request a second ahead of the backlog. The simulation asked for that. It still failed 2 seeds in 10,000, which led to [a wider rule](starvation.md).
