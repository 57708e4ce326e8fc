# F15: the onset of an overload of the network can cause elections, and leave writes in doubt

This bug is open.

## How it showed

`TestTheOnsetOfAPlateauLeavesNoWriteInDoubt` simulates three nodes whose load leaps to many times what their links can carry. Its 12 seeds pass, but that is luck. Of seeds 0 to 359, these had elections or writes that ended unknown:

| code | seeds that fail |
|---|---|
| `8412c88`, before this release's fixes | 18 |
| just before the fixes of [H18](bug-h18-useless-leaders.md) | 25 |
| just after them | 26 |

So it is an old bug. The differences are within chance. No answer is wrong: a write that ends unknown can be retried.

## The cause

We traced eight seeds. In seven a node gave up a live peer after a silence of 0.6 to 1.6 s. In the other, a router hung up on a live leader and complained of it.

A full link drops packets, and TCP's backoff can then keep one connection silent for over a second (reasoned). Patience grows with the lateness of the links that *answer*, and that was only 30 to 120 ms, or nothing yet.
A node in a cluster of three has just two peers, too few for their silence to count as the network's fault.

## What was tried

Waiting 2 s longer for any peer whose link is paced, much as routers do, took the failures among seeds 0 to 119 from 8 to 2. It can't help before any lateness has been measured, or with routers that hang up.
It would also put off every real failover on a busy network by up to 2 s. It was not kept.

## The test

`TestNoOnsetOfAPlateauLeavesAWriteInDoubt` runs 120 seeds, and is marked as failing.
