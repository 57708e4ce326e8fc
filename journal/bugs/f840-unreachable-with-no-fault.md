# F840: hot keys' requests were refused as `unreachable` with no fault

**Found by** `heatsink bench peak` on an idle machine. Up to 97 requests of 460,000 were refused so, all within a tenth of a second, in some runs and not in others.

**Our first guess was wrong.** Naps had just come back, so we looked for a node that had stalled for the 30 ms after which a router gives up on a hot key's request.
A build that logged every long turn, sync and silence showed none. The refused requests were 30 ms old, had had one try, and their leader was known and answering.

**Cause.** At the peak the node with the busiest partition has a queue, so control moves a leader off it. The old leader sends its waiting requests on.
A hot key's request may look for its leader for 30 ms, but that was counted from its arrival, and the p99 at the peak is 30 ms. So it was refused without a look.
The rule is as old as hot keys' patience. We guess that the quicker build met it more often because its nodes' queues are longer, and did not check.

There was a second way, on a host that withheld CPU. A node that is silent for 30 ms is sent no hot key's requests, and those too were called `unreachable`, though ordinary requests were being served.

**Fix.**

- The search begins when a node first says that it doesn't lead. The wait until then counts for up to 30 ms.
- A hot key's request that gives up is `busy`, with the same time to wait, unless the router suspects its leader, has sought one for 130 ms, or has been sent round in circles. Those are signs of a fault. This changes only the name of the refusal.

**What failed.** At first the wait at the old leader didn't count at all. In the simulation a write that had waited 140 ms for one slow disk then waited 190 ms for the next, which `TestAFloodingKeyIsNotKeptWaitingByANewLeaderWithASlowDisk` caught.

**What it costs.** Around a handover, a hot key's request can hold its connection for 30 ms longer before it is refused.

**On real processes** only the first part has been run, without its bound. Four handovers at the peak were logged, and none brought an `unreachable`. Runs on a starved host still had up to 593, which the second part is meant to rename.

**What is left.** The peak still refuses some requests as `hot-key`, and under a starved host as `busy`. Most are writes of a key whose 16 or more earlier ones have had no answer for 30 ms, and some meet a new leader's empty ceiling. That is the price of hot keys' never waiting.
A node that is frozen for over 130 ms is still `unreachable` to them, since a router can't tell that from a fault.

**Tests.** `TestAHotKeysRequestFollowsAHandoverThoughItHasWaitedForTheLastLeader`, `TestAHotKeysRequestIsGivenOnlyOneSearch` and `TestAHotKeyIsToldOfAnUnreachableLeaderOnlyOnceThatIsSuspected` run on a simulated clock.
