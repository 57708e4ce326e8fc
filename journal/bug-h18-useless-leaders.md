# H18: a leader that couldn't do its job was kept, or was given the job again

## How it showed

With one node cut off from the routers for a minute, 253 requests took over 1.5 s, the last of them 57 s into the cut. And about half of the simulation's failing seeds had a write or a bystander
wait for a leader that was silent, starved or behind a bad link.

## The causes, and their fixes

Leaders were judged almost only by their answers to their peers' pings.

| cause | fix | the test that fails without it |
|---|---|---|
| Routers' complaints moved a node's leaders away. Control saw a node that led too little, and gave it more. | A router pings a node that it has complained of until that is well, and names it in its reports. Control moves no leader there from a node that all routers reach, except to drain or merge ([`complaint.go`](../internal/router/routing/complaint.go)). | `TestANodeThatRoutersCannotReachIsGivenNoLeaders` |
| A follower asked for the leader's place once in 2 s, and any leader ignored that in its first 2 s. | It asks every 100 ms while a router complains. Only a leader that itself asked for the place keeps it for 2 s. A complaint names its leader, so that a late one can't depose the next. | `TestARequestToLeadIsRepeatedUntilItIsHeard`, `TestANewLeaderThatARouterCannotReachHandsOverAtOnce`, `TestAComplaintOfAFormerLeaderMovesNothing` |
| A router complained only of silence. Behind a slow link its window fell to 2, and it refused the rest. | It also complains of a link that has been 150 ms late for 300 ms, if neither end is late at all on its others, or has been paced in the last 5 s. | `TestALeaderThatIsOnlySlowIsReplacedAndNotGivenTheJobAgain` |
| Another thread answers pings, so a starved shard went unseen. | The node times how long work waits for its shards, and tells its peers. In its second long wait in a row, if the average is 150 ms and five times theirs, it hands over in its next turn ([`starvation.go`](../internal/node/peers/starvation.go)). | The same, `TestANodeWhoseShardIsStarvedHandsOver` and `TestASlowNodeNeedsOnlyOneTurnToHandOver` |
| Three silent peers of four passed for a late network, and were waited for 5 s longer. | Silence is lateness only if four links are silent, or one that answers is late. | `TestAFewSilentPeersAreNoLateNetwork` |
| As a cut ends, TCP delivers old pings while some links are still silent. That passed for the onset of an overload, and the extra patience took seconds to fade. | Patience that rests only on silence or single round trips ends when the links are on time again. | `TestTheEndOfACutPutsNoElectionOff` |
| Each slow sync excused everything that was stuck, even a read. | It excuses only what waits for syncs. | `TestSlowSyncsExcuseAWriterButNotAReadThatHangs` |

`TestLeadersThatAreAllEquallySlowStay` and `TestRoutersThatDisagreeMoveALeaderOnlyNowAndThen` guard the other side.

**Wrong guesses.** At first one long wait was enough to hand over. `TestABusyShardCausesNoElection` rightly failed: a shard can act only when its wait is over, and then a single one needs no cure.

At first a link was bad if its ends were on time at that moment. In `TestTheOnsetOfAPlateauLeavesNoWriteInDoubt` that moved leaders off a full node, whose lateness comes and goes.

Then one round trip of 150 ms began the count, and any over 30 ms kept it going. A node that is short of CPU does that easily. With the race detector and four busy loops on four cores,
`TestOverloadCausesNoElectionAndEndsWithTheStorm` failed 5 times in 5, having passed 3 in 3 before these fixes. The two complaints that we logged were of round trips of 35 and 133 ms, with the node 5 and 7 ms late to its peers.
Now every round trip must be 150 ms late, and neither end late at all (`TestALinkIsBadOnlyIfItAloneStaysLate`).

We first blamed all late elections on the silence of a few peers. A seed still failed with that mended. Its node's grace went from nothing to 5 s in one tick, half a second before the leader was paused,
when its own cut ended. Most of the gaps in writes that we looked at came just after a cut.

## The seeds

Of 2,400 new seeds of `TestSeeds` (from 520001), 3 failed before, and none with all of these fixes. Those numbers are too small to prove a lower rate, and other fixes had reshuffled the seeds meanwhile.
The three were gaps in writes at a fault that came within a second of a cut's end (judged by their timing only).

With an earlier form of the fixes, 2 failed. Both were bystanders that waited 3.1 and 3.2 s, against a limit of 3: one under three faults at once, and one behind a shard whose turns were up to 3 s apart. Such seeds can still fail.

**What is left.** A starved leader must get a turn to hand over, since its followers have promised not to desert a node that answers pings. If it gets none for 2.5 s in the middle of a turn, the node falls silent as for a stalled disk.
A node that is up to 150 ms late to its peers, and far later to one router, is still kept: neither rule covers it (`TestALeaderThatIsALittleLateToAllAndVeryLateToARouterIsReplaced`).
If every node has a bad link to some router, leaders move again and again for nothing, though no request fails for it (`TestLeadersStayIfEveryNodeHasABadLink`). Before these fixes they stayed.

One router with a bad network was also simulated: with late links to three, four or five nodes of six, cut off from four or five, and with links that lose packets, are thin, or are late by turns. Leaders didn't circle.

## The cost

- A node that alone is held up twice in a row, for some tenths of a second each time, leads nothing for the next 5 s, and until control evens the leaders out again.
- A node that one router can't reach leads less, for all routers. That router pings or dials it every second or so, for up to an hour after its last complaint.
- Pings, probes and routers' reports have one more field each.
