# F11: a delay that fills nothing gets half to three quarters of all requests refused

This bug is partly open.

**How it shows.** In the simulation at `8412c88`, all that nodes send took 0 to 200 ms longer, and a table was asked for a quarter of its budget. From 10 s on, 9,965 of 13,000 requests were refused.
That lasted as long as the delay did, and ended at once with it. On real processes [a steady 100 ms](../plateau.md#a-steady-delay) cost 30 to 50%.

**Cause.** A router's window takes a delay for part of the path only if it holds within 1.5 ms. Any other passes for a queue, so the window shrinks, though that shortens nothing. It settled at 6 to 28 requests, where about 100 were needed.

**Wrong guesses** (from traces, and not built). We looked for something in the round trips that tells jitter from a queue. Their least value doesn't: a full link is sent to in bursts, and is often empty between them.
Lost packets show that a link is full, but a full link can go for many seconds without losing one on a router's connections, and a jitter over 200 ms looks like loss.

**Fix.** Only more load tells them apart, so the router [tries it](../../internal/router/routing/trial.go). It lets answers take 60% longer, and keeps to that while more are carried and the delay doesn't follow.
The delay is shared, so what 200 routers add to a real queue ends all their trials (reasoned). A trial is made only while the node answers under three quarters of what it did in calm.
So a surge causes none, and doesn't pay for them with lost packets.

| jitter | refused from 10 s on, before | after |
|---|--:|--:|
| 0 to 100 ms | 0%, 0% | 0%, 0% |
| 0 to 200 ms | 70%, 78% | 1%, 0% |
| 0 to 300 ms | 91%, 90% | 13%, 15% |

Those are two seeds each in the simulation. It was not measured on real processes.

**Cost** (reasoned). Behind a link that has really been squeezed, answers take up to 60% longer for 1.5 to 3 s, at first every few seconds and in the end every 24 s or so.

Trials brought no collapse back on simulated links that were squeezed for 40 s, with three seeds each. With 16 routers, more was served than before the fixes of F11 and F15, and fewer writes ended unknown.
With 3 routers and links that could just carry the load, 1 to 3% were refused throughout, where before under 1% were, and only at first. Which of the two fixes costs that was not traced.

**Tests.** `TestAJitteryDelayThatFillsNothingRefusesLittle` and `TestATrialLastsOnlyWhileMoreIsCarriedInTheSameTime`.

## A router that has known no calm

It had no rate to win back, and so made no trial. We tried two rules, on eight fresh seeds each. The figures are of what was refused from 10 s on, and of the writes that ended unknown.

| such a router makes a trial | 0 to 200 ms of jitter | 0 to 300 ms | links that are really full |
|---|---|---|---|
| never, as before | 61 to 73% | 91 to 94% | 64 to 67%; 1 unknown in all |
| always | 0 to 6% | 0 to 25%; 57 unknown | 56 to 70%; 151 unknown |
| **unless the link has overflowed** | 0 to 6% | 61 to 94%; 80 unknown, in two seeds | as before |

A link nearly always loses a packet as it begins to fill, so that tells the cases apart up to 200 ms.
But links that are always a little late have no calm either, and trials then made bystanders of a surge wait, in 14 seeds of `TestNoSeedKeepsABystanderWaitingAsASurgeOn300KeysFillsTheLinks`.
Barring such trials once the window has had room for everyone left 2, and barring them also once a busy key has waited left none. So the fix is narrow.
It was not tried with CPU as the limit, where nothing is lost and trials will be made.
The tests are `TestAJitteryDelayThatWasThereBeforeTheLoadRefusesLittle` and `TestFullLinksThatWereThereBeforeTheLoadAreNotTakenForJitter`.

**Still open.** Requests are refused for the first 6 s or so. And only the rate of the last calm is won back, though the load may have grown since.

## Links that barely suffice

The cost above has a test, which is marked as expected to fail: `TestLinksThatBarelySufficeRefuseNothing`. Links are narrowed to 70%, and carry the whole load for 4 s or more.
Each of six seeds then has 1 to 3% refused or late over the next 13 s, in spells.

In two traced seeds, ordinary lines of 57 to 83 calls stood for 2 s on a congested link, and were cut. Tolerating lines three times as long still left 0.5 to 2.5%, so it was not kept.

## At full size

This bug may have caused most refusals in [a run with 600 nodes](../where-the-time-goes.md#why-bystanders-were-refused) on very poor hosts. On better ones, wider windows gained nothing, but [that trial was void](../starved-routers.md#windows-aimed-at-100-ms). A stream there carries 12 to 30 requests a second. That is too few for a trial to show a gain, and the load had grown since the last calm, so none was due. `TestADelayThatNoLoadCausesRefusesNobodyOnThinStreams` showed that.

**The node now [makes the trial](../outliers.md#a-delay-that-all-share)** for all its routers, and that test passes, as does `TestADelayThatAllNodesShareOnCrowdedHostsRefusesLittle`. It makes none on a link that really loses packets, or for a router that is refusing hot keys.
