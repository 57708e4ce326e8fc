# F6: players who joined during a surge, or on a late network, were taken for hot

**How it showed.** In the simulation:

| | refused at first | after the first two mends | now |
|---|--:|--:|--:|
| 50 players at 2 a second join a surge whose keys are each served 3.1 | 385 of 1,476 | 0 | 0 |
| Keys at 2, 5 and 12 a second begin on a network that is 0 to 30 ms late, with nothing full | 848 of 1,965 | 97 | 0 |
| Keys at 2, 5 and 10 a second begin with a surge, at a ceiling | 172 of 1,022 | 172 | 0 |
| The same, at a budget | 402 of 1,022 | 276 | 0 |
| Ten keys at 5 a second join 200 at 7.5, which are each served 1.9 | | 385 of 700 | 0 |

On real processes the last case had 574 attempts refused, and now has none.

**Cause.** Any key that comes more than about once a second is hot unless it has a baseline, and baselines are learned only in calm. Such a key got an equal share at best, however much more the others asked for.
And on a late node, one key at over 10 a second had all the hot keys of its table refused.

**Fix.**

1. A hot key that asks for less than the refused ones are being served has a low watermark for a hot key.
2. A late node refuses keys only once one of them comes over 25 times a second, which is more than any baseline excuses. Slower keys are left to routers' windows, which [rank them](f1-crowd-fills-the-links.md).
3. The same rate now holds for naming a table's hot keys to routers when requests wait there. That was the 97.
4. A key is *mild* if it asks for under four fifths of the lower quartile of the keys that want more than an equal share. It has a suspect's watermark and may wait, so it is served whole.
   Under Zipf's law that quartile is four thirds of a share, so the hottest keys lose little. Mild keys get at most half of what a node serves hot keys.
5. A node with few hot keys takes that figure from the node that refuses most, through the pool. Without it, players far from a surge lost 128 of 433 writes.

**Wrong guesses.** Serving whole those that ask for a third of what the others do still left 12 and 25 refused. Comparing plain counts failed after a split: a new leader's keys all have low counts, and keys that have left it fade.
Counts are now scaled by how long their leader has watched, and keys that have gone quiet are left out. Mild keys with large items took five shares each, and Jain's index fell to 0.73, so a large item is never mild.
Mild keys' room was first reckoned from their counts, which trail a young surge: five times as many hot keys' answers then took over 50 ms. It now goes by present rates.
That dips when leaders change, and 3 of 1,000 requests of steady keys were refused on a table that was splitting. So the figure now falls by at most a tenth at a time.

**That caused a bug, which is mended.** When 50 keys at 8 a second joined 20 at 30, all passed for mild for the 4 s in which the figure fell, and waited up to 3 s to be refused. 1,016 answers took over 250 ms, where 132 had.
Now it lingers only while the keys below it ask for no more than all are served, and 204 do. Hot keys that give way to new ones every 2 s still have 1.6 times as many such answers as before.
No mix of fast and slow hot keys that was tried got more bystanders refused for passing as mild.

**Cost.** Hot keys lose what the players now get: 2 to 5% in these cases. The coolest keys of a surge pass for mild now and then, and may wait where they would have been refused. In the first 3 s of a simulated surge to twice the budget, 170 to 650 of their answers took over 50 ms, where 80 to 270 had.
With 20 hot keys before full links, the node refuses later and less. Bystanders' median went from 70 to 118 ms in the simulation, and hot keys were served five times as much.

**What can't be told apart.** A key's count covers about 5 s. At 7.5 a second, at random times, that is 37 requests with a standard deviation of 4 to 6, so the surge's own keys often have counts of 30.
A key with no past that sends 6 a second has the same count, and nothing else that is counted differs. So beside such a surge a steady key is safe up to about 5 a second, and beside any surge up to 25 at most. Above that it gets an equal share.

**What is left.** Five keys at 2 a second that begin together with 300 at 5, on a budget of 250, lost 0 to 12 requests in four runs on real processes, where they had lost 4 to 13. Most were refused 3 to 4 s in, for the budget.
All those keys are then suspects with counts of about 6 and 11, and their queue stands (reasoned). That has not been run again.

**The simulation of that case had another cause, which is mended.** Its refusals came 0.2 to 0.6 s into the surge, and cold players had as many. The first requests of 500 keys are all ordinary, and made the queue grow for the 0.2 s after which it stood.
They run out by themselves, as the keys come again and turn suspect. So requests that come one by one must now make it grow for 0.5 s. In eight seeds none is refused, where 44 were (`TestKeysThatBeginWithACrowdOfSlowHotKeysAreServed`).
It costs time: an overload of cold keys is first refused 0.3 s later, and in that case 24,600 of the hot keys' answers took over 250 ms, where 14,400 had. Giving bursts the longer time too got twice as many players refused beside keys in ticks.

Keys that join a surge whose keys change every 3 s are [still refused at times](f10-hot-keys-wait.md#new-keys-passed-for-mild), which was not traced further. `TestNoSteadyKeyIsRefusedOrKeptWaitingAsASurgeShifts` is marked for that.

A key that begins with its table can also be refused by a new leader, for some tenths of a second. In one traced seed it sent 10 a second, was hot after 1 s for want of a baseline, and routers told its next leader so.
That leader's ceiling went to a backlog, and the turns that are kept for busy keys went to others. It had no figure for mild keys yet, and no excess was present, so none of the rules above took part. That is not mended.

The bystanders that the `laptop` tournament refused on a budget of 500 had [another cause, which is partly mended](f17-a-router-that-keeps-stalling.md#bystanders-were-refused-with-no-stall).
Players who come twice in a second still are refused there, and `TestAnOpeningOnASmallBudgetRefusesNoReturningPlayer` is marked for that.

**Tests.** `TestACrowdThatPassesForMildIsNotKeptWaitingForRefusals`, `TestPlayersWhoJoinDuringASurgeAreNotRefused`, `TestKeysThatTurnSteadyInASurgeAreNotThrottled`, `TestKeysThatAskALittleLessThanTheSurgesAreServedWhole`, `TestPlayersWhoJoinFarFromASurgeAreServedWhole`,
`TestSteadyKeysThatBeginOnALateNetworkAreServed` and `TestSeedsWithOtherShapesOfSurge`.

## What a tester tried

A tester attacked the longer time that a queue may grow, on real processes. Overloads of cold keys, of bursts and of both still ended within 2 s, and left another table alone. They got bystanders of their own table refused, with the change and without.
On a budget of 200, an opening of 500 writes a second refused no bystander if it fell on 120 keys, and about 600 if on 300, with the change or without. Its runs with players who join had saturated cores, and show nothing.

## Dearer items passed for heat

**Cause.** In the scorecard's `shifting`, we listed the refused requests of steady keys. All were of keys whose items cost 2 or 6 units. They came three times a second, a third as often as the surge's slowest keys, but mildness was judged by units.
Everywhere else, an item of up to 8 KiB is no evidence against its key.

**Fix.** In judging mildness, such a request counts for no more than the average request of the node's busy keys. The half of the service that mild keys may have is still counted in true units.
Refusals in `shifting` fell from 43 to none on the four seeds that we traced, and from 44 to none on five fresh ones (`TestSteadyKeysWithDearerItemsAreNotRefusedAsASurgeShifts`).
Counting only requests would have cost a steady key its place beside a surge whose items are the dearer ones (reasoned).

**What is left.** Steady keys still wait up to about 0.2 s as such a surge shifts. In `no-past`, where they begin together with the surge, 9 of 8,039 requests were refused, and 8 before.
