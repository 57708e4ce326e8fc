# F12: after an overload, service can take over 15 s to return for good

This bug is open. Everything should be served again within 10 s of the cause's end, with the load still on.

**How it shows.** In 13 of [the 90 cases of `heatsink bench overload`](../docs/overload.md#what-was-measured), and after three of six plateaus of CPU, service had not returned for good after 15 s. Four of the 13 followed one slow machine.
Those runs came before the fixes of [F2](bug-f2-standing-for-good.md) and [F7](bug-f7-waits-shut-the-window.md), which may explain some.

The simulation shows it with those fixes in. Three nodes take 1,200 requests a second, and their links can carry at least 1,600. One link is cut to a tenth for 5 s. Service returns while it is still slow, and fails again after it has recovered.
This is the percentage that was refused, or took over a second, in one run. The link is back at 10 s.

| second | 5 | 6 | 7 | 8–12 | 13 | 14 | 15 | 16 | 17 | 18–19 | 20 | 21 | 22 | 23 | 24 | 25 | 26 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| % | 30 | 20 | 6 | 0 | 53 | 87 | 89 | 62 | 27 | 0 | 11 | 40 | 48 | 28 | 26 | 6 | 2 |

Four seeds of six lost 10 to 23% from the 20th second on. With no fault, all six were served whole. At 600 and 900 a second there was no relapse, nor after a squeeze of all links, a delay or an outage (one seed each).

**Cause.** We had guessed that leaders move back too soon. It is the other way round: in the four seeds that we traced, the node that was slow led little or nothing for 10 to 17 s after its link was back.
The other two can carry the load only while they are paced. The pace eases whenever their queues are short, so their links overflow every few seconds. Three things keep the leaders away:

- A node measures its lateness on its links to the others, so it seems nearly as late as they are. Control gives leaders only to one that is three times less late.
- Routers that complained of it look again only after the network's allowance, and control remembers a complaint for 5 s more.
- It has to catch up, which is slowed while the network is late (reasoned: with the first two mended, its partitions still came back one or two at a time).

**What was tried.** We let control give leaders to a node that is no later and leads under half as much, without its usual patience, and shortened the routers' part.
From the 20th second on, 5 seeds of 12 still lost over 1%, as without those changes, so they were not kept. The smaller window of [F15](bug-f15-onset-of-a-plateau.md) doesn't cure it either.
What is left to try is to let a node catch up faster when its peers are overloaded for want of it. The simulation can't show the cases in which CPU is the limit.

**Test.** `TestServiceReturnsForGoodAfterOneSlowLink`, marked as expected to fail.
