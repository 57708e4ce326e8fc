# F12: after an overload, service could take over 15 s to return for good

Everything should be served again within 10 s of the cause's end, with the load still on.

**How it showed.** In 13 of [the 90 cases of `heatsink bench overload`](../figures-on-the-way-to-0.5.md#overload), and after three of six plateaus of CPU, service had not returned for good after 15 s. Four of the 13 followed one slow machine.
Those runs came before the fixes of [F2](f2-standing-for-good.md) and [F7](f7-waits-shut-the-window.md), which may explain some.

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

**What lost.** The changes to control alone left 5 seeds of 12 failing. Easing the pace four times more slowly after a lost packet did nothing, and the smaller window of [F15](f15-onset-of-a-plateau.md) little.
Going by load alone moved a leader just as traffic began, in `TestTheOnsetOfAPlateauLeavesNoWriteInDoubt`. Having routers look again sooner proved needless.

**Cost** (reasoned). Catching up takes up to four times as much of a full link: 64 KiB a second for a shard at the slowest pace. A node that leads little is given leaders during an overload of all, at a handover each.

**Still open.** Once that scenario was held to the simulation's verdict, two of its six seeds showed a brief relapse, 11 s after the link was back: 14 and 99 requests were refused. That is within the 1% that the test allows. It has not been traced.

Since a slow node must [pass a probe](../slow-nodes.md), its leaders return about 3 s later, and so does the overflow that follows their return. Of 24 fresh seeds, 3 now lose over 1% from the 20th second on, where none did.
Less is lost in the 10 s after the link turns slow: 27%, against 34%. Handing back only an eighth of a node's leaders for each report also left 3 of 24, and was not kept.

**Not checked.** `heatsink bench overload` was not run again, so we don't know how many of its 13 cases remain. The simulation can't show those in which CPU is the limit, and their cause was never traced.

**Tests.** `TestServiceReturnsForGoodAfterOneSlowLink` and `TestANodeThatLeadsNextToNothingRelievesOthersThoughItSharesTheirLateness`.

## A link that stays slow

This is fixed by [one rule for slow nodes](../slow-nodes.md), which replaced the rule below. The author of the fix above found it. Three nodes take 600 requests a second, which any two can carry. If one link is cut to 3%, all are served again within 2 s.
If it is cut to 15 or 20%, most seeds still had about a quarter refused or late from 10 to 15 s later.

**Cause.** Traces showed the slow node 50 to 120 ms late, short of the 150 at which it gives up leading by itself. So it was up to control, which gave leaders only to a node that was on time, or led far less.
The other two were 10 to 40 ms late, probably from sending the slow one again what it had missed. And they led far more by load, since routers refused most of what was meant for the slow one.

**Fix.** A node *lags* behind another if it is three times as late, though it serves under a third as much. It then gives that one its leaders, up to eight for each report. Nodes that are all equally late still move nothing.

| the link is cut to | seeds of 24 that lose over 1% from 10 s on, before | after | mean loss, before | after |
|---|--:|--:|--:|--:|
| 20% | 22 | 6 | 19% | 1.5% |
| 15% | 13 | 2 | 13% | 1.9% |
| 10% | 5 | 5 | 2.2% | 2.0% |

Those seeds had no part in choosing the rule. It was not measured on real processes.

**Cost** (reasoned). In an overload of all, a node that serves little and is by chance far later than the rest hands its leaders over. They stay for 20 s at least.

**What lost.** Keeping to a third of the node's load for each report took 7 s or more, and never moved the last partition. Asking for less than three times the lateness gained nothing.
Nor, over 72 seeds, did moving partitions whose followers were behind.

**Tests.** `TestControlRelievesANodeWhoseLinkStaysSlow`.

**What that left.** Traces of the seeds that still fail show three more causes:

- The slow node's reports are lost on its link, for 4 s at a time, so control goes on taking it for busy.
- A peer gives it up now and then. Its partitions then don't count as healthy, and control leaves them alone.
- With every leader gone from it, routers still refuse requests in spells. We guess that catching it up overflows the others' links.

`TestLeadersLeaveANodeWhoseLinkStaysSlow` showed those, and now passes.

## Measured again

With the scenario at the top, on 16 fresh seeds at `82ef80ec`, under 0.05% were refused or late in any second from the 20th on. But in the first three seconds after the link was back, 46, 60 and 50% were, against 19 to 32% while it was slow. Nothing was changed.

## A slow node that comes back

**Found by** the simulation, once [F135's fix](f135-a-deposed-leader-forgets-its-grant.md) had shifted the timing of `TestLeadersLeaveANodeWhoseLinkStaysSlow`.

**Cause.** The slow node had handed everything over. Its link then stalled, its peers gave it up, and 1.4 s later they took it back. A catch-up is paced by lateness, which had faded meanwhile.
So each leader sent 4 s of writes within one, and overflowed its own link. Up to 74% of all requests were refused or late, for 4 s.

**Fix.** A peer that comes back while it takes itself for slow is caught up at the slowest pace, until it is well.

| runs that lose over 1% from 10 s after the link turns slow | before both fixes | with F135's | with both |
|---|--:|--:|--:|
| that test's scenario, of 240 | 0 | 3 | 0 |
| with the slow node also cut off for 3.5 s, of 100 | 37 | | 11 |

The second row is still open, as part of F12. We guess that even the slowest pace, 64 KiB a second, is more than those links of 150 KB have to spare. Neither row was measured on real processes.

**What lost** (reasoned). Pacing every slow peer so would also hold up the repair of one that only lacks cores. Leaving it behind would cost its partitions a copy, though it can follow.
At first its snapshots were slowed too. An independent tester of the fix saw that a majority may be waiting for one, and showed 89 s without writes on real processes. With snapshots left alone there was no such gap.

**Cost.** Such a node gets 64 KiB a second from each shard, and another follower that is catching up from that shard takes turns with it. As before, a catch-up isn't paced if the majority needs it, or if it would lose ground.

**Test.** `TestAPeerThatComesBackWhileSlowIsCaughtUpAtTheSlowestPace`.
