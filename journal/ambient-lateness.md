# Lateness that is always there

## The problem

A node refuses flooding keys as soon as it is late, and wholly from 10 ms on. That keeps a flood from filling its link. But [at full size](where-the-time-goes.md#the-second-run) nodes were 10 to 35 ms late before the tournament began, and no later during it. Hot keys got under 1% of their requests while a fifth of the budget went unused.

The simulation's [crowded hosts](starved-routers.md#the-problem) reproduce it. The other side of the trade is the scorecard's five shapes in which a surge fills the links, here with 12 seeds and 245,000 bystanders' requests.

## Options

All rows but the first include [the changes to routers](starved-routers.md). [A patch](../experiments/crowded-hosts) has them all.

| the node refuses floods for | crowded hosts: hot keys' share of their room | full links: bystanders refused | over 1 s |
|---|--:|--:|--:|
| Any lateness, before | 5 to 15% | 293 | 8,113 |
| Any lateness | 3% | 369 | 8,499 |
| None: routers' windows alone hold floods back | 101% | **68,997** | 22,560 |
| Lateness beyond a constant 50 ms | 101% | **6,280** | 16,817 |
| Lateness beyond the ambient | 91 to 101% | 246 | 8,957 |
| The same, and waits for followers are excused | 93 to 101% | 270 | 8,858 |
| **The same, never learnt in an overload** | 95 to 101% | 266 | 8,522 |

The scorecard's shapes with neither a full link nor a stalling router have the same figures as before, to the digit.

On six real nodes that are each stopped for 25 ms in every 29, hot keys were served 30 times a second before and 221 after, and 80% and 95.5% of the budget was used. No bystander was refused, and their p99 was 273 and 253 ms. That is one run of each, on a busy machine.

We had hoped to delete the limit. It does more than refuse floods: while it is low, no key earns a baseline. We take that to be why the shapes with hundreds of slow keys collapse without it, since the one with 20 floods was unharmed (not traced).

Three more were only reasoned about.

- **Blame hot keys for their share of the lateness.** It needs no state. But on a link that others fill to 80%, floods would then hold it at 50 ms, and an idle node that is always late would still starve its one hot key.
- **Take the least recent lateness as the floor.** A flood that is held at 5 ms makes that the floor, and then gets 5 more.
- **Refuse all floods for 2 s in every 20, and measure.** It is a sound trial only if all nodes make it at once, and hot keys would see an outage each time.

## What was built

A node [learns](../internal/node/intake/ambient.go) its mean lateness only while hot keys are too few to cause it. That is so before a surge, and also once it is refusing them, so lateness that outlasts the refusals is learnt in the same way. It tolerates twice the mean, since the lateness of those hosts wavered about that much.

**At first it also learnt from overloads.** In a test where ordinary keys fill the links and a crowd of hot keys then takes their place, 197 of 605 bystanders were refused. So the mean now falls while the node is over 50 ms late, or its routers lose packets. Six seeds of that test then refuse nobody.

It can still learn wrongly: from a mild overload, or from another node's flood. Then a flood may keep the link as late as is tolerated. Three things bound that. The most is 50 ms. The mean falls within seconds once the lateness is under half of it. And it fades over minutes while hot keys are served, so that they are in the end refused for a moment, and it is measured again.

**The same figure decides whether a wait for followers counts against a router's window.** It did on any late node, and was nearly half of a try's time at full size. With a zone lost, a partition goes at the pace of its one follower, and a slow one then closed the windows for all of its leader's partitions.

The classifier has no new rule. The node's level has moved out of package `admission`.

Excusing those waits up to a constant 50 ms was tried too. Bystanders of a surge on 300 keys then waited long in 2 seeds of 44, against none of 66.

## What other draws showed

- `TestServiceReturnsForGoodAfterOneSlowLink` relapses ([F12](bugs/f12-slow-recovery.md)) in 3 seeds of 24, and did in 4 before. Two of those are now among its six, and are marked. A count over 48 seeds, with other draws, found 8 against 6 before.
- A slow node kept three replicas for 20 s too long. Its full link had lost some reports, and that moment's silence began its grace anew. It no longer does.
- The one marked seed of `TestNoSeedKeepsABystanderWaitingAsASurgeOn300KeysFillsTheLinks` passes, and has lost its mark. So has seed 9000000046, which showed H14.

## What remains

A node that is over 50 ms late still refuses floods. A router gives hot keys only 40% of a window, so it refuses most of them once a round trip takes over about 80 ms.
