# F1: when a surge on hundreds of keys filled the links, half of the bystanders were refused for as long as it lasted

**How it showed.** With no fault, and within the budget, 1,400 requests a second landed on 100 or 300 keys, behind links that carried the ordinary keys easily. Bystanders were refused as `busy` as often as hot keys. So were other tables.

## Causes

1. Routers' windows did all the refusing, and knew a hot key only from its leader. A leader named keys only once one of them flooded, or it had refused some itself. Among hundreds, none floods.
2. A window had one queue, by table. When that stood it was cut by age, so a quiet table's request expired at the head of the line.

## Fix

While requests wait at routers, a leader ranks its busy keys, and a window has [three lines](../../internal/fairness/doc.go), each of which stands or not by itself. A rank costs a key nothing unless the window is short,
so it can be given on far less evidence than a refusal. A line that is cut spares each table's last four requests.

Two more rules came of traces. Bursts of large writes overflowed a link again each time that it had recovered, so ranked keys now grow slowly, and back off when a link stalls. And the ordinary line was cut
while the coolest keys of the surge were still being found, so it is now given longer while ranked keys wait behind it.

Simulated, six seeds each, which are also those on which the constants were chosen. Refusals are those of bystanders and other tables in one run:

| surge | refused before | after | hot keys served, before and after |
|---|--:|--:|--:|
| 100 keys at 14 a second | 3,800 | 0 | 6,400, 2,400 |
| 300 keys at 4.7 | 3,900 | 0 | 6,800, 3,900 |
| 300 keys at 4.7, beside 1,000 players who return | 2,900 | 0 to 18, all in the first 5 s | 6,800, 4,100 |
| 600 keys at 2.3 | 3,800 | 0 | 6,900, 3,600 |
| 120 keys of 24 KiB at 5 | 1,500 | 0 | 2,600, 3,300 |
| 120 keys of 8 KiB at 15 | 1,200 | 0 | 9,000, 9,400 |
| 300 keys by Zipf's law, beside ten tables | 135 | 0 | 1,300, 1,400 |

On real processes, with surges on 20, 100 and 300 keys behind links of 400 kbit/s, none of 20,163 bystanders was refused, where half had been.
In that run no refusal of a hot key took over 500 ms. In one before the [change to the node's limit](f6-players-who-join.md), 20 of 59,000 did.

## What lost

- **One line for all ranked keys.** Ranking from the second visit refused returning players throughout, and from the fourth it was too slow: the ordinary line stood first.
- **The whole window for ranked keys.** They kept the links so full that packets were dropped, and bystanders were refused again. With 70% of it, a network that was only late served them half.
  Leaving room in proportion to the ordinary requests failed likewise, once those were most of the traffic. Five sixths lies between, and was found by trial.
- **Cutting them back only after an ordinary request had waited.** That oscillated.
- **Telling the leader of all that a standing line refuses.** Retries made suspects of every key, and the hints nearly halved what full links carried for 16 routers.

## Cost

- Hot keys get less at full links, since bystanders now get theirs. Where they then prove to flood, as in the first row, the links are no longer kept full.
- On a network that is 0 to 100 ms late, with nothing full, keys at 3 a second are served 94%, where they were served whole. A steady key with no baseline is such a key, and at full links it is refused with the surge.
- With no hot key, clients that try ten times and 16 routers, full links served 11% less. With 4 routers there was no loss.
- Hints and notices have new fields. A leader sends at most 192 ranks a second for a table.

**What is left.** Bystanders are served, but slowly: 200 to 450 ms at the median while the surge lasts, and some for over a second as it begins. A key that comes once a second or less is never ranked, nor are more than about 570 of a table on one node.

**Tests.** `TestHotKeysPayFirstWhenASurgeOnHundredsOfKeysFillsTheLinks`, `TestACrowdOfHotKeysThatFillsTheLinksIsRefusedFirst`, `TestQuietTablesKeepTheirTurnsBeforeFullLinks`, `TestHotKeysThatFillTheNetworkRefuseNoOtherKey`,
`TestPlayersWhoReturnAreServedBesideACrowdOfHotKeysThatFillsTheLinks` and `TestTheKeysThatAskMostPayForAFullWindow`. `TestACrowdOfHotKeysIsServedOnANetworkThatIsOnlyLate` guards the other side.

## Other seeds and shapes

No key that comes once was refused, on two new seeds each of: 20 to 300 hot keys, 1, 3 and 12 routers, retries, keys that change every 4 s, and a surge with no ramp.

**The fix caused a bug.** Ranked keys waited behind every table's ordinary requests. So beside another table's overload, a quiet table's keys at 3 a second lost 96 of 270 writes, where they had lost 33.
Such a key now takes its table's turn in the ordinary line while that is being cut for others, and they lose 0 to 2. `TestAQuietTablesBusyKeysKeepItsTurnBesideAnotherTablesOverload` shows it.
A table with a key at 10 a second and no baseline still loses many ([F6](f6-players-who-join.md)).

## The onset

The smaller window of [F15](f15-onset-of-a-plateau.md) took the bystanders' median, once the keys are found, from 300–350 ms to 230–290. Hot keys are served about 10% less for it.
It does nothing for the onset, whose cause is another. A key at 2.3 a second passes for ordinary until its second or third visit, and for a suspect until its fifth. Six hundred such keys keep the ordinary line full for 3 s.
Suspects get next to nothing meanwhile, and a player who has come back within half a second is one of them, with the same record as a hot key. Nearly all the bystanders that are refused are such players.

These were tried, on four seeds with 600 keys, and only traded refusals for waits:

| | refused | waited over a second |
|---|--:|--:|
| before the smaller window | 50–107 | 165–225 |
| with it | 105–165 | 112–219 |
| **and a line may grow longer in a surge** (24 times its room; 20 was kept) | 69–86 | 175–316 |
| suspects are served oldest first | 32–99 | 201–252 |
| a suspect that has sent nothing more for a second joins a short ordinary line | 22–52 | 383–483 |
| or any ordinary line | 21–62 | 446–963 |

**The smaller window caused a bug.** With 300 keys, more bystanders were refused than before. Traces showed that nearly all were suspects that had waited until their time was up, in a line of only 10 to 30.
Ordinary requests just filled the window, and the sixteenth that is served out of turn went to the last line, of keys that are known to be hot. It now goes to the second line that has any.
And a suspect that has waited for 2 s, by when a hot key would mostly have been found, joins the ordinary line if that is short.

| | 300 keys: runs of 96 with any refusal | refused in all 96 | 600 keys: refused in a run | waited over a second |
|---|--:|--:|--:|--:|
| before the smaller window | 39 | 257 | | |
| with it | 60 | 319 | 71 | 163 |
| now | 19 | 101 | 46 | 219 |

The last two columns are means of 24 seeds. So with 600 keys, about 30 more bystanders are slow, besides the 25 that used to be refused. With 300, as many are as before, and hot keys are served as much.
Forgetting a suspect's rank after 1.5 or 2.5 s helped with 300 keys, but with 600 made two to four times as many slow.
`TestFewPlayersAreRefusedAsACrowdOfHotKeysBeginsToFillTheLinks` shows the fix.

## Lines that were cut too soon

The earlier attempts changed who is served. This time we logged why each bystander was refused, and found that lines were cut while the surge's keys were still being found. The simulation showed both cases.

- **With 600 keys, two thirds of the refusals were of a suspects' line that had stood for 2 s.** A key at 2.3 a second can take three times that to be found. That line is now given 6 s, unless it passes 1,024 calls or the ordinary line is cut.
- **Under Zipf's law the ordinary line was cut in 9 runs of 24, and 28 to 104 bystanders were refused each time.** `TestHotKeysThatFillTheNetworkRefuseNoOtherKey` had passed by the luck of its seed.
  A line could grow longer in a surge, but knew of one only by ranked keys that waited behind it. Keys that are found to be hot wait in no line. Their refusals now count too, for 6 s. One bystander is refused in all 24 runs.

| means of 24 new seeds, or 12 after the first row | refused, before | after | waited over a second, before | after | hot keys refused after over 500 ms, before | after |
|---|--:|--:|--:|--:|--:|--:|
| 600 keys | 45 | 24 | 209 | 236 | 1,580 | 1,670 |
| 300 keys | 0.7 | 0.7 | 49 | 49 | 480 | 480 |
| 1,400 keys at 1 a second | 429 | 400 | 541 | 652 | 1,160 | 3,650 |
| 600 keys, and 12 routers in place of 3 | 311 | 264 | 928 | 1,068 | 2,540 | 3,410 |

The last four columns are the cost: an excess that won't be found to be hot waits 4 s longer before it is refused at once. On real processes [one comparison showed no gain](#what-a-tester-tried).
`TestBystandersOutwaitTheCoolestKeysOfASurgeThatFillsTheLinks` and `TestALineIsCutLaterWhileASurgesKeysAreBeingFound` show the fixes.

These were tried on top of a suspects' line that is never cut, where 600 keys got about 22 refused:

| | refused | why it was left out |
|---|--:|---|
| The leader withdraws a suspect's rank once its key has been quiet for a second | 8 | Half as many again were refused with 1,400 keys. With 12 routers the whole gain was lost |
| The same, but its calls join only a short ordinary line, and keys are suspected sooner | 6, with 150 slow | A third more were refused with 12 routers |
| Keys are suspected sooner, and nothing else | 13 to 17 | A small gain. It also changed a seed of `TestSeeds` into one that failed, which was not traced |
| Suspects go first as their time runs out | 19 to 32 | Up to twice as many were slow |
| Suspects are served in order of their latest evidence | 20 to 33 | No gain |

The first two are the most promising. What probably defeats them is that every router hears every rank, at about 27 bytes: with 12 routers, ranks can take two thirds of these narrow links (reckoned, not measured).
Most of those who are still refused are players who came three or four times in a few seconds, and waited until their time was up.

## Suspecting keys sooner was tried, and undone

`TestHotKeysPayFirstWhenASurgeOnHundredsOfKeysFillsTheLinks` failed in the simulation when other fixes changed its run. It had passed by its seed: with 300 keys, a key that came only once waited over 1.5 s in 10 of 32 seeds.
The longest waits began as the ramp ended, while keys that had come twice still passed for ordinary. A key was ranked only if its first visit was under 0.43 s before a review. We tried 0.9 s.

| | before | after |
|---|--:|--:|
| 300 keys, and no bystander returns: seeds of 32 with a wait of over 1.5 s | 10 | 3 |
| the same: bystanders that waited over a second, in the median seed | 26 | 3 |
| 300 keys, beside 1,000 players who return: refused in 24 seeds, and waited over a second | 16 and 1,153 | 14 and 1,500 |
| 600 keys, likewise | 493 and 5,921 | 458 and 6,500 |
| 300 keys by Zipf's law, beside ten tables: seeds of 32 with a refusal | 1 | 0 |

So it is only improved, and the cost is that a tenth to a third more players who return are slow. In the first row's worst seed the longest wait was 2.3 s, and is now 3 s, with 4 refused.
With it 187 of 4,653 bystanders waited under `small-table`, where `TestHardlyAnyBystanderWaitsInAnyPreset` allows 186, and without it 174. So it was undone.
The test of 300 keys now passes again, but only by its seed: the table's *before* is what holds. `TestNoSeedKeepsABystanderWaitingAsASurgeOn300KeysFillsTheLinks` tries other seeds until one fails, and is marked as expected to fail.
Ranking twice as many keys at a time, or new ones first, changed nothing. Going by the evidence at a key's latest visit left 8 seeds of 32. Allowing 0.7 s left 3 too, and slowed only half as many more players.
But under Zipf's law it refused bystanders in 2 seeds of 32, one of them that of `TestHotKeysThatFillTheNetworkRefuseNoOtherKey`. That difference is within chance, so any change to the store can still fail either test.

**Still open.** As a surge on 600 keys begins, about 20 requests of returning players are refused, and about 250 wait for more than a second. With 300 keys some are refused in one run of five, and about 50 wait that long. `TestNoBystanderSuffersAsACrowdOfHotKeysBeginsToFillTheLinks` is marked as expected to fail.

## One router was left with half a window

Two tests of full links failed again after unrelated changes. We suspected larger messages, but nodes sent the same bytes to within 0.4%. Of 48 fresh seeds with 300 keys, 14 had a wait of over 1.5 s at `2ebfe65`, and 12 had now.
Two earlier batches had looked worse (11 of 51 before and 19 of 51 after, and under Zipf's law 1 of 54 with a refusal before and 5 of 52 after), so a small regression isn't ruled out. We found no cause for one.

A trace of one router's windows showed the old cause. Its connection lost a packet, and its window fell from 34 to 12. It stayed there for 3 s with up to 200 ordinary requests waiting.
All windows see the same delay, so only their two spare tries move them toward equal shares, and nothing moves them toward the router that needs more.

For the first 6 s of a surge, a window on a paced link now takes 65% to 100% of its size, by its backlog of ordinary requests. These are 32 seeds on which nothing was tuned, to 12 s of traffic, before and after:

| surge on 300 keys | bystanders refused | waited over 1 s | seeds with a wait of over 1.5 s | packets dropped | hot keys served |
|---|--:|--:|--:|--:|--:|
| evenly | 0, 0 | 1,004, 30 | 7, 0 | 483, 121 | 67,700, 59,000 |
| by Zipf's law, beside ten tables | 6, 0 | 2,949, 434 | 21, 2 | 609, 279 | 110,600, 99,600 |
| beside 1,000 players who return | 19, 24 | 1,600, 1,510 | 32, 32 | 520, 127 | 70,300, 63,000 |

**The cost** is in the last column, and on a network that is 0 to 100 ms late with nothing full. There, new keys at 3 a second lose 60% of their requests in their first 9 s, where they lost 12%. No bystander is refused. None of this was run on real processes behind narrow links.

| also tried | why it lost |
|---|---|
| A spare try for every 8 ordinary requests that wait | As good for bystanders, but a plateau's onset overflowed the links: writes ended unknown in 2 seeds of 12, and one had 32 elections |
| The same, only during a surge | Writes ended unknown in 2 of 24 plateaus that had some hot keys |
| The same, up to a third of the window | Half as many packets again were dropped, and 6 of 24 seeds under Zipf's law still had a long wait |
| The smaller claim for as long as a surge lasts | On the late network, keys lost two thirds for good |
| Only while the link overflows | Waits doubled or worse, probably since the router that lost the packet is the first to know |
| Only while suspects wait | Returning players were refused in twice as many runs |
| Never under 80% of the window's peak | The late network's keys still lost 37%, and 5 of 24 seeds under Zipf's law had a long wait |

`TestNoSeedKeepsABystanderWaitingAsASurgeOn300KeysFillsTheLinks` now passes, and has lost its mark. One seed in 88 had such a wait, so a change that reshuffles its 32 can still fail it.

## What a tester tried

A tester ran surges behind narrow links on real processes, after lines were given longer before they are cut (`ee9aa01`).
On cores that weren't full the longest answer took 3.99 s, and service was whole within 5 s of each surge's end. A run on overloaded cores had answers of up to 7.4 s, which did not repeat.

**One run with that change and one without showed no gain:** 25 bystanders were refused against 23, and 432 waited over a second against 389.
With 900 slow keys, 6,900 of the surge's requests waited over a second against 2,800. That lasted for all 20 s of the surge, and not for 6. A line's age is reset as keys are moved, which may renew the 6 s again and again (reasoned).

## Only the router that lost a packet backed off

The tests of full links still failed after about one unrelated change in three. Fresh seeds showed where: one in 96 of the surge on 300 keys had a wait of over 1.5 s, and the tests run 33. The test with returning players refused one in 5 of 20 runs of the same traffic.

We had taken both for trouble at the onset. But the long wait came 15 s into the surge. A trace of all windows showed one router with 40 tries under way, 30 of them for hot keys, while the other two had 10 each and up to 47 bystanders waiting.
A router that loses a packet aims at a queue of 100 ms for the next seconds, and one that hasn't aims at 175. They share the link, so the lucky one took what the others gave up, and kept the link so full that they lost more.
Now a router tells the node of its loss, and the node tells all. A router passes on only its own losses, so the news can't keep itself alive.

The refused players had two causes of their own.

- **A paced link made two visits of one burst.** Requests within 30 ms are one visit, but batches were 50 ms apart, and a leader dated each request by its arrival. Requests and notices now say how long they have been on their way.
- **A rank outlived its reason.** A player who had just reached the rank of mildly hot was refused 5 s later, having sent nothing since. A leader repeats a rank every 3 s, so one that is 4 s old now counts only as a suspect's.

Each row is the same 20 seeds, on which we also chose among them. The longest wait is a bystander's, from 6 s into the surge, in the median seed and in the worst.

| | 300 keys: longest wait, ms | waited over 1 s | packets dropped | hot keys served | players: runs with a refusal | waited over 1 s |
|---|--:|--:|--:|--:|--:|--:|
| before | 721, 1,228 | 81 | 420 | 109,100 | 5 | 1,135 |
| losses are shared | 571, 692 | 12 | 316 | 102,900 | 1 | 1,005 |
| requests are dated | 736, 1,230 | 90 | 387 | 109,400 | 2 | 791 |
| both | 599, 667 | 11 | 256 | 102,700 | 3 | 713 |
| in place of either, ranked keys always aim at 100 ms on a paced link | 401, 491 | 31 | 67 | 97,400 | 4 | 998 |

The last row needs no message and looks best. But on a network that is only late it refused 79% of such keys' requests, where 15% had been, so it lost.
The three refusals under *both* were the old rank's. With that mended too, there were none in 32 runs.

**The cost** is 6% of what hot keys are served at full links. **What is left:** with fresh traffic, 4 runs of 32 still refuse a player who comes five to seven times in two or three seconds, as 3 of 24 did before. Returning players still wait over 2 s at the onset. All of this was only simulated.

## The ranks were filling the links

This section outdates the figures above.

**How we knew.** In the [scorecard](../scorecard.md)'s `links-neighbours`, nearly every refused bystander had come twice in half a second, and then waited in silence until its time was up.
A leader would have served it, since a rank there falls while the key is quiet. A router heard of a suspect only once in 3 s, so it couldn't tell that player from a key that had come five more times.
Telling it of each visit made things three times as bad. That was the clue: we then had the simulation charge only six bytes for a rank, in place of 27.

| `links-neighbours`, seeds 1 to 4 | refused | took over 1 s |
|---|--:|--:|
| as it was | 92 | 1,052 |
| each visit of a suspect is told, and its requests fall back | 289 | 5,440 |
| ranks are small, and nothing else | 59 | 665 |
| both, with four times as many ranks at a time | 42 | 1,048 |
| and a suspect's rank lapses after 1.5 s | 11 | 1,028 |
| **and keys are suspected sooner** | 10 | 736 |
| the same, but visits aren't told | 1,099 | 4,434 |
| the same as the chosen one, but it lapses after 0.7, 1 or 2 s | 81, 15, 19 | 3,556, 1,841, 604 |

So two earlier attempts, withdrawing ranks and suspecting keys sooner, had probably lost only for their bytes.

**Fix.** A hint now holds many ranks, in five bytes each: four of the hash, and one for the line and what the key has asked for. A suspect is ranked again at each visit, so silence is news, and nothing has to be withdrawn.
The rule that let a suspect into a short ordinary line after 2 s is gone, and so are two thresholds of evidence. With that rule, 1,942 took over a second in the three shapes below, and without it 1,494 (seeds 1 to 3).

Two shapes were added to the scorecard for this: 600 hot keys beside 1,000 returning players, with 3 routers and with 12. These are seeds 910001 to 910005, which nothing was tuned on, before and after:

| shape | requests | refused | took over 1 s | hot share |
|---|--:|--:|--:|--:|
| `links300` | 24,214 | 0, 0 | 10, 0 | 20%, 21% |
| `links-neighbours` | 23,816 | 116, 4 | 1,341, 495 | 23%, 24% |
| `links-players` | 17,850 | 25, 6 | 830, 282 | 17%, 21% |
| `links-routers` | 11,932 | 949, 115 | 5,975, 2,192 | 19%, 17% |

**A network that is only late.** `TestACrowdOfHotKeysIsServedOnANetworkThatIsOnlyLate` then failed, with 15.7% refused where 15 may be. Over eight seeds the mean was 13.9% before and 14.0% after, so it had been passing by its seed.
The cause is the window's smaller claim at an onset. Keys are found sooner now, so that ends after 2 s unless the link loses packets. The eight seeds then refused 4.5 to 8%, and the shapes above did no worse.
With no smaller claim at all, they refused 101 where 46 had been.

**What lost** (seeds 1 to 3, against those 46). Calling a key mildly hot at a surplus of 2 shortened the waits, but refused 65. Using the leader's own rank for suspects refused 96. Ranking every 50 ms, in place of 250, refused 42 and spared no waits.

**Cost.** Until an upgrade is finished, leaders send ranks in the old form, which routers now keep for 4 s. That was not scored. A key that shares four bytes of its hash with a ranked one gives way too.
In `links20`, a quarter more requests took over 100 ms, though the p99 fell. That was not traced.

**What is left.** A hot key's first two visits can't be told from a player's, and those of 600 keys or more take the links seconds to carry. Most who are still refused came three times or more within a few seconds. All of this was only simulated.
