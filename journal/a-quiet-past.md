# A quiet past counted against a key

`large-items,packed` refused 54 to 148 of its bystanders' requests in about one run in three, and had since `a6e4dc9`. They looked like one steady key's.
[We had guessed](scheduler.md#what-came-after) that a baseline was lost or distorted when a leader moved, and a cure for that did nothing. The simulation never showed it.

## The cause

We logged every classification of a small item's key on real processes, until two runs of six had failed. In both, the keys that were refused had been hot for five seconds **before the surge**, in calm, under their first leader.

Each had been asked for once or twice as the table was filled, and then not for about three seconds, since large items take that long to load. Its baseline so began with a silence: 0.4 visits in 2.4 s.
When it then came ten times a second, that was a departure from its baseline, and the evidence reached its cap. The baseline went on learning, but as a mean over all of its past it stayed at about 60% of the real rate.
That is just where a cumulative sum neither rises nor falls. So the key stayed hot, with nothing to show for it until a limit was reached.

The benchmark only stumbled on this. It holds for any key that was asked for now and then, and becomes steady: a player who begins a session. Having no past at all was much safer than having a quiet one.

## Options

One key with random arrivals, 6,000 times for each cell. The figure is how often it was hot at any moment of a surge of 10 s. *Stray* has two requests in the 3.4 s before it becomes steady, and *rare* one every 2 s for 40 s.

| steady at, and for how long before the surge | new, 5/s, 20 s | stray, 10/s, 7 s | rare, 5/s, 7 s | rare, 10/s, 7 s | rare, 10/s, 20 s |
|---|--:|--:|--:|--:|--:|
| as it was | 0 | 51% | 94% | 97% | 93% |
| Evidence fades in calm, over 1.2 s | 0 | 0.4% | 80% | 93% | 70% |
| The baseline starts again at evidence of 11 | 0 | 1.3% | 12% | 0.08% | 0 |
| **The same, keeping the last 1.2 s** | 0 | 0.6% | 5% | 0.03% | 0 |
| The same, at 8 | 0 | 0.05% | 1.5% | 0.02% | 0 |
| The same, at 5.5 | 0.03% | 0 | 0.5% | 0 | 0 |

Fading fails because the stale baseline supplies new evidence as fast as the old fades. A lower threshold helps keys that have just changed, but begins to take the baselines of keys that haven't, and those are the ones that are promised protection.
We took 11, which is already where a key gets a hot key's watermark, and so needs no constant.

Starting again gives a real hot key nothing: a short past is itself evidence, so it is judged as a newcomer. In 170 simulated openings, hot keys were refused 570,579 times before and 570,545 after, and the same one seed failed.
On real processes, in turn, 1 run of 10 refused bystanders without the change, and none of 10 with it. That is too few to prove anything by itself. Both builds already needed one more visit to call a key hot.

## What is left

A key that became steady only four seconds before a surge is still often taken for hot: at 5 a second, 48% of rare visitors and 14% of strays.
