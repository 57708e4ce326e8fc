# F109: requests wait while a node that has just turned slow still leads

This bug is partly open. It was **found by** the author of [the rule for slow nodes](../slow-nodes.md), on real processes.

**How it shows.** In the simulation, three nodes take 600 requests a second, and one link is cut to a tenth. Nearly all of that node's requests are refused or take over a second for 2 s, and some for up to 6 s. A few writes end unknown.

**Causes**, from traces of three seeds:

- The node takes 2 to 4.7 s to find itself slow. It waits 0.6 s for its peers to notice a lateness that they might share, and begins that wait again whenever the routers' windows have drained its queue for a moment.
- Its handovers then take up to 4 s more. They cross the link that is losing packets, and one that can't begin is tried again only after a second.

## What was tried

These are the requests that were refused or late in the 10 s after the cut, as a mean of 16 seeds.

| the link is cut to | 3% | 10% | 20% |
|---|--:|--:|--:|
| as it is | 334 | 597 | 547 |
| a dip of under 0.6 s doesn't restart the wait | 334 | 641 | 497 |
| a handover is tried again after 50 ms | 334 | 554 | 531 |
| both | 334 | 555 | 482 |

Neither was kept. They gain about a tenth, which is within the seeds' spread, and the first two seconds are the same in every row. A quicker verdict would also be wrong more often, and wrong verdicts are most of [F15](f15-onset-of-a-plateau.md).
The narrowest link costs least, probably since its peers give the node up and elect. So a slow node might do better to fall silent than to hand over. That was not tried.

**Test.** `TestALinkThatTurnsSlowCostsNoMoreThanACrash`, marked.

## On crowded hosts

There a node could lead for 9 s or for ever, since its peers are late too, and most of its requests were refused meanwhile. [That is mended](../outliers.md#one-node): its routers tell it that it falls behind, and wait for the handover. `TestANodeThatFallsBehindOnCrowdedHostsHandsOverBeforeManyAreRefused` shows it, and refused 6% before.

On a link that loses packets the same change turns most refusals into waits, but the handover is no quicker, so the marked test still fails.
