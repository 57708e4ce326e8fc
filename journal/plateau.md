# Plateaus and hot keys: the misses, traced

[Recovery](recovery.md#not-traced) left three misses untraced, and a check added two. We logged every refusal of an ordinary key, every write in doubt, every report to control and every step that it took.
The machine was shared, and the core that the nodes had varied in speed by half, so real runs are counted and not averaged. Where a miss was too rare for that, the simulation compared the rules.
All of them are in [one patch](../experiments/plateau), behind the letters given here. Figures are from before [packets were halved](packets.md).

## Handovers: control believed old reports

They came in a plateau's first two seconds, up to eight from a node, which is one round of relief. Nodes report once a second, each at its own moment. In one run a node reported paces of 38 and 116 ms,
and control gave its leaders to one whose last report, 1.1 s old, said zero. That one reported 118 ms 0.16 s later. Now a node takes leaders only if it has reported since the other was known to be congested.

Routers caused others. TCP's backoff on a full link can keep one stream silent for a second, and the router then asked followers to take over. On a paced link it now waits 2 s (K).

## Unknown writes and elections: the window closed too late

Nearly all the unknown writes had been sent at once, as the surge began, and went unanswered for 4 s. Unanswered tries counted only on a paced link, and the pace takes 200 to 300 ms to set in.
At ten times capacity that lets in seconds of work. Links then dropped pings, peers were given up after 350 ms while their lateness was still zero, and routers began to probe.
A write that this had put in doubt then met a standing queue, which turned it away, and so it was unknown too.

Simulated, with three nodes, 48 seeds, and 1,000 to 3,000 requests a second on links of 60 to 150 kB/s:

| | served, thousands | writes unknown | runs with a campaign | handovers begun |
|---|--:|--:|--:|--:|
| as it was | 180 | 1,692 | 34 | 1,406 |
| D: a write in doubt passes the window | 178 | 1,016 | 34 | 1,486 |
| S: unanswered tries count once the link's lateness has stood | 183 | 1,448 | 33 | 1,165 |
| L: they count after one late round trip | 217 | 411 | 24 | 966 |
| D, L, and R: they count while a ping is out | 227 | 51 | 22 | 898 |
| D, L, and Q: they count after 25 ms without a word | 263 | 12 | 10 | 63 |
| D, and A: they always count | 273 | 1 | 3 | 126 |
| G: patience follows single round trips | 185 | 1,897 | 32 | 992 |
| D, L, Q and G | 278 | 0 | 0 | 0 |

A would let a partition without a majority shut its leader's window (reasoned). G makes every hiccup delay a failover, which a test forbids. So we looked for less, with 96 seeds, and with D, L, Q, K and F (below) in place:

| | writes unknown | runs with a campaign | elections won |
|---|--:|--:|--:|
| no more patience | 79 | 17 | 385 |
| B: a node waits a second for its peers, for 3 s after a late round trip | 62 | 16 | 217 |
| G | 0 | 5 | 0 |
| G in nodes alone (n), and in routers alone (r) | 130, 1 | 15, 13 | 235, 20 |
| **g: G, only while a quarter of the links are silent** | 0 | 11 | 61 |

**So elections are rarer, and not gone.** On real processes, three nodes at ten times capacity for 7 s gave up a peer in 4 runs of 8 and handed over in 2. Now they did neither in 8.
No real run here had an unknown write, before or after. The 9 that a full core once spread over a minute were not reproduced.

## Hot keys

With CPU as the limit we saw refusals only with the ordinary load raised until it filled the core by itself (`--capacity 4600`, where 4,700 to 5,200 a second is the most that is served). The old runs were like that too: the worst had a p50 of 100 to 280 ms before its surge.
There are two causes.

**`busy`: the first second's backlog doesn't drain.** Some 4,000 hot requests are served before their keys are known. Two or three seconds later, queues that have not halved stand, and are cut.
Meanwhile keys that are known to be hot were still a third of what nodes received: 550 a second served, since each is promised a little, and 1,300 refused there. They had the whole of any window that had no queue.
The window was the one limit without a watermark, and now it has one (C).

Simulated, 16 seeds, with 1,000 ordinary requests a second on nearly full links, and 3,400 for 300 hot keys:

| | bystanders refused | slower than 0.5 s |
|---|--:|--:|
| as it was | 579 | 40,388 |
| **the rules above, and C** | 433 | 24,334 |
| and Y: no key is promised anything on a very late node | 351 | 23,651 |
| and also Ew: hot keys keep off a link for twice as long as another key waited there | 300 | 23,523 |
| C, but routers are told only of keys with over 16 requests (no H) | 1,010 | 37,088 |

Y and Ew gain little, and Y would let retries keep an innocent key hot. **On real processes the gain from C can't be told from the noise.** Refusals follow the state of the core, whatever the rule:
over 1,000 in the two runs whose calm p50 was over 140 ms, and from none to 134 in the others at that load. One run in which routers sent no hot request to a paced node (P) still refused 114, so its ordinary load alone was too much.

**`hot-key`: a key is hot by chance.** The benchmark reads each written key up to once a second, at which rate the evidence neither grows nor drains. While a table floods its nodes, routers are told of all its hot keys, and their windows refuse them.
That was 1 to 8 requests of 6,500 in 6 runs of 9. Naming only keys with over 16 requests ended it, in 6 runs of 6. But the coolest of 300 hot keys come two or three times a second, and are then never named, which is the last row above. We kept the rule that refuses fewer.
**The target is still missed.**

## `table-budget` within the budget

It was the cause given for any lack of tokens, unless one of a list of excuses held. A request whose time a late network has used up gives up on a loan at once, and no excuse covered that: 134 of a burst of 333 were told so in a test, on a budget of 1,000.
Now the table's level must be known to be low. **That this was the check's case is only reasoned.** Its history is gone, and 2,700 simulated runs like it gave no such refusal.

## After a slow machine, and after a blackout

At 8 KiB, ten leaders at the slowest pace still send a returning machine half of what its link carries, and most nodes stayed paced by 20 to 80 ms for 15 s. 2 KiB had failed only under a steady delay, which sending less can't cure.
So catching up now goes by the lateness less what even the quickest round trip of the last 5 to 10 s had, and we tried 2 KiB again (U).
A partition then stayed unhealthy for 90 s after a storm, and we blamed the rate and put it back. That was a wrong guess: it was [a connection that hung](packets.md#4-acknowledgements-wait). So the rate is 2 KiB.

| after 30 s of a slow machine (2 KiB with the window's new rules too) | met the 5 s |
|---|--:|
| bytes, 8 KiB | 1 of 3 |
| bytes, 2 KiB | 4 of 4 |
| packets, 2 KiB | 1 of 2 |

The miss was one second at 98.1%, after 9 s, in a run that had declared both nodes dead. Leaders moved back two seconds later, 93 in 3 s, and 99.5% was served meanwhile.
Relief also herds: several nodes gave one 24 leaders in 2 s, and it was then the latest of all. V lets a node take from only one until it reports again. It was not run.

Reads that can't wait now take no turn, so they can't starve quiet partitions. We also charged a read in turn for all its bytes, and not for at most 64 KiB.
But a pause is fixed when its read ends, and a large read would then earn many seconds, however soon the lateness passed (reasoned). So **large items are still charged too little**. The cure is a debt in bytes, repaid at the rate of the moment.

**A blackout of 5 s moved about 1,200 leaders.** Routers that heard nobody had asked followers to take over, and those 2,522 requests arrived as the network came back. Control then has to undo that, seconds later.
Such a router no longer asks (J), and no leader moved for it in the one run since. The dips ten seconds after a blackout or 5 s of a slow machine did not come in any of our five runs, so **that this was their cause is not shown.**

## A steady delay

A window is reckoned from how many tries were under way as each began. On a paced link they leave together, so that was half of the truth, and the window could hardly grow. It now counts the whole batch (F).

| refused, with 100 ms added for 10 s | simulated, 110 a second on a link | real, 120 a second on a link |
|---|--:|--:|
| as it was | 22% | 44%, 55% |
| L and Q alone | 30% | |
| T: the whole batch, only while round trips are steady | 20% | 56%, 58% |
| **F** | 0.2% | 30%, 33%, 33%, 50% |

The simulated share is of the whole run's 14 s. **The real figure is far worse than the 2% that we had from a lighter load.** The window starts from the one or two tries of calm, needs sixty, and gains little in each round trip of half a second: after 6 s, 6% was still refused.
At 5 a second on a link, 2 of 8,800 were refused, both for tokens whose loans took too long. The cure would be not to pace a delay that is steady, but every timer of the pool goes by the pace. That was not tried.

## The simulation's seeds

These rules move every event, so other seeds fail. Of 400 fresh ones, one failed with them and one without. With them, seed 1185 has a router cut a queue before a leader on a bad network, and refuse a bystander. A window that closes sooner may be to blame.
And seed 55 has a key that is written ten times a second wait 3 s in admission after a failover, while its partition serves other keys. **Neither is mended.**

## The whole benchmark again

At `9e488d2`, with half the packets and all of the above. [The table](figures-on-the-way-to-0.5.md#overload) has every case.

- **Plateaus are far cleaner:** at most 1 unknown write in a run, where there had been 9, and 1 handover in 18 runs.
- **Recovery is no better:** 62 of 90 cases, against 66. But the load follows the capacity, which has grown by a fifth or more with packets or CPU as the limit. The late dips without retries are still not traced.

**`table-budget` came back, and was true.** Seven runs with retries had it, where none had before. So we logged every admission and every such refusal, in some 35 more runs.
Eight tables were refused. Each had been admitted its whole budget in every one of the four to nine seconds before: 123, 130, 127, 124 and 131 units on a budget of 129, for one.
Budgets are twice the load, and an outage's backlog with its copies is more than that. Why earlier builds never got so far was not looked for.

**A paused leader now takes longer to replace**: 444, 553 and 558 ms against 0.2's 365, 378 and 463, in turn on a quiet machine. On eight full cores, ten or twelve runs each, the medians were:

| | ms |
|---|--:|
| before packets were halved; after; and with most of [the backlog's changes](backlogs.md) (`9112d71`) | 720, 680, 690 |
| **all of today's rules** | **860** |
| without g, or with g only after 80 ms of silence | 840, 880 |
| without L; without Q; without both | 930, 800, 840 |
| without C | 910 |

These runs had a short warm-up, with which even a quiet machine takes 600 to 940 ms, so they may not show the same thing. We had guessed g, and then L and Q. **No one rule made the difference, and the cause is not found.** Three runs without D and the sooner ping, and three without F, were no better. What is left: J and K, the window's restart, the last two changes to admission, and [the baseline that starts again](a-quiet-past.md).
The simulation may have got worse too: 12 of 6,800 new seeds fail, and 5 of the same at `57dfa3b`. In three of them (930121, 930586 and 930784) a bystander spent 2.5 to 3.4 s outside its leader.
