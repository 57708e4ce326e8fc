# F12: after an overload, service could take over 15 s to return for good

Everything should be served again within 10 s of the cause's end, with the load still on.

**How it showed.** In 13 of [the 90 cases of `heatsink bench overload`](../docs/overload.md#what-was-measured), and after three of six plateaus of CPU, service had not returned for good after 15 s. Four of the 13 followed one slow machine.
Those runs came before the fixes of [F2](bug-f2-standing-for-good.md) and [F7](bug-f7-waits-shut-the-window.md), which may explain some.

The simulation showed it with those fixes in. Three nodes take 1,200 requests a second, and their links can carry at least 1,600. One link is cut to a tenth for 5 s. Service returns while it is still slow, and fails again after it has recovered.
This is the percentage that was refused, or took over a second, in one run. The link is back at 10 s.

| second | 5 | 6 | 7 | 8–12 | 13 | 14 | 15 | 16 | 17 | 18–19 | 20 | 21 | 22 | 23 | 24 | 25 | 26 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| % | 30 | 20 | 6 | 0 | 53 | 87 | 89 | 62 | 27 | 0 | 11 | 40 | 48 | 28 | 26 | 6 | 2 |

Four seeds of six lost 10 to 23% from the 20th second on. With no fault, all six were served whole. At 600 and 900 a second there was no relapse, nor after a squeeze of all links, a delay or an outage (one seed each).

**Cause.** We had guessed that leaders move back too soon. It is the other way round: in the four seeds that we traced, the node that was slow led little or nothing for 10 to 17 s after its link was back.
The other two can carry the load only while they are paced. The pace eases whenever their queues are short, so their links overflow every few seconds. Three things keep the leaders away:

- A node measures its lateness on its links to the others, so it seems nearly as late as they are. Control gives leaders only to one that is three times less late.
- Routers that complained of it look again only after the network's allowance, and control remembers a complaint for 5 s more.
- It can lead nothing until it has caught up, and that was slowed to 2 KiB for each span of lateness.

**Fix.** Control also gives leaders to a node that is less late at all, if it leads under half as many partitions, and half as much load. It remembers a complaint for 3 s. A follower catches up four times as fast on a late network.

From the 20th second on, 8 seeds of 12 had lost over 1%. Now none of those does, nor any of 36 new ones. In the first 10 s after the link is back, 6% to 42% are still refused or late.

**What lost.** The changes to control alone left 5 seeds of 12 failing. Easing the pace four times more slowly after a lost packet did nothing, and the smaller window of [F15](bug-f15-onset-of-a-plateau.md) little.
Going by load alone moved a leader just as traffic began, in `TestTheOnsetOfAPlateauLeavesNoWriteInDoubt`. Having routers look again sooner proved needless.

**Cost** (reasoned). Catching up takes up to four times as much of a full link: 64 KiB a second for a shard at the slowest pace. A node that leads little is given leaders during an overload of all, at a handover each.

**Still open.** Once that scenario was held to the simulation's verdict, two of its six seeds showed a brief relapse, 11 s after the link was back: 14 and 99 requests were refused. That is within the 1% that the test allows. It has not been traced.

**Not checked.** `heatsink bench overload` was not run again, so we don't know how many of its 13 cases remain. The simulation can't show those in which CPU is the limit, and their cause was never traced.

**Tests.** `TestServiceReturnsForGoodAfterOneSlowLink` and `TestANodeThatLeadsNextToNothingRelievesOthersThoughItSharesTheirLateness`.

## A link that stays slow

This is open. Three nodes take 600 requests a second, which any two can carry. If one link is cut to 3%, all are served again within 2 s. If it is cut to 15%, two seeds of six still have 29% refused or late from 10 to 15 s later.
That is about what the slow node leads, so it seems to keep its leaders. Why was not traced. `TestLeadersLeaveANodeWhoseLinkStaysSlow` is marked as expected to fail.
