# H18: a leader that couldn't do its job was kept, or was given the job again

## How it showed

With one node cut off from the routers for a minute, 253 requests took over 1.5 s, the last of them 57 s into the cut. And about half of the simulation's failing seeds had a write or a bystander
wait for a leader that was silent, starved or behind a bad link.

## The causes, and their fixes

Leaders were judged almost only by their answers to their peers' pings.

| cause | fix | the test that fails without it |
|---|---|---|
| Routers' complaints moved a node's leaders away. Control saw a node that led too little, and gave it more. | A router pings a node that it has complained of until that is well, and names it in its reports. Control moves no leader there from a node that all routers reach, except to drain or merge ([`complaint.go`](../../internal/router/routing/complaint.go)). | `TestANodeThatRoutersCannotReachIsGivenNoLeaders` |
| A follower asked for the leader's place once in 2 s, and any leader ignored that in its first 2 s. | It asks every 100 ms while a router complains. Only a leader that itself asked for the place keeps it for 2 s. A complaint names its leader, so that a late one can't depose the next. | `TestARequestToLeadIsRepeatedUntilItIsHeard`, `TestANewLeaderThatARouterCannotReachHandsOverAtOnce`, `TestAComplaintOfAFormerLeaderMovesNothing` |
| A router complained only of silence. Behind a slow link its window fell to 2, and it refused the rest. | It also complains of a link that has been 150 ms late for 300 ms, if neither end is late at all on its others, or has been paced in the last 5 s. | `TestALeaderThatIsOnlySlowIsReplacedAndNotGivenTheJobAgain` |
| A node that was up to 150 ms late to its peers, and far later to one router, was kept: neither it nor the link was to blame alone. | A link is also bad once it has been 150 ms late for 5 s on end, and later than that by twice its node's lateness, if the router's other links are on time. | `TestALeaderThatIsALittleLateToAllAndVeryLateToARouterIsReplaced` |
| Another thread answers pings, so a starved shard went unseen. | The node times how long work waits for its shards, and tells its peers. In its second long wait in a row, if the average is 150 ms and five times theirs, it hands over in its next turn ([`starvation.go`](../../internal/node/peers/starvation.go)). | The same, `TestANodeWhoseShardIsStarvedHandsOver` and `TestASlowNodeNeedsOnlyOneTurnToHandOver` |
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

One router with a bad network was also simulated: with late links to three, four or five nodes of six, cut off from four or five, and with links that lose packets, are thin, or are late by turns. Leaders didn't circle.

## A bug that the fixes caused: leaders circled

If every node had a bad link to some router, each new leader was complained of in its turn, and handed over after its 2 s. No request failed for it, but before these fixes the leaders had stayed.
In `TestLeadersStayIfEveryNodeHasABadLink`, 24 partitions asked for 146 votes in 28 s, where one handover each takes 48.

A complaint didn't say whether the leader was silent or only slow, so both got the short tenure that silence needs. Now the probe says which, and so does the follower's request.

- A replica that has asked for the place keeps it for a minute against complaints of a bad link (`TestAHandoverForABadLinkIsRepeatedOnlyAfterAMinute`).
  That holds too if it asked because of silence, or the leadership would go back to the silent node (`TestABadLinkDoesNotUndoAHandoverForSilence`).
- Requests for silence are spaced and limited apart from those, and as before. A router looks for silence first, since a link may still count as bad after it has fallen silent (reasoned).
  `TestComplaintsOfABadLinkPutOffNoHandoverForSilence` and `TestALeaderWhoseBadLinkFallsSilentIsReplacedAtOnce` show that failover is still prompt.
- We expected that to be enough, but it left 62 votes. The handovers had made the leaders uneven, and control evened them out among nodes that were all out of somebody's reach.
  A leader that control has chosen has no tenure, so complaints could move it on. Routers now report which links are only bad, and control moves no leader to such a node for the sake of balance.

Leaders don't stop for good: while the links stay bad, each partition tries another member about once a minute (reasoned from the rule).
A link so slow that a ping is unanswered for 830 ms counts as silent, and can still move a leader every 2 s, as cuts can (reasoned).

## The cost

- A node that alone is held up twice in a row, for some tenths of a second each time, leads nothing for the next 5 s, and until control evens the leaders out again.
- A node that one router can't reach leads less, for all routers. That router pings or dials it every second or so, for up to an hour after its last complaint.
- If a handover lands behind another bad link, or the new leader's link turns bad, that router is served slowly for up to a minute, even if the third member would suit everybody.
- While every node has a bad link to some router, control doesn't even the leaders out.
- Pings and requests to hand over have one more field each. Probes and routers' reports have two.

## A leader that gets no turn

**How it showed.** The author of the fixes above found it in the simulation. With one node's turns up to 15 s apart, 660 of 5,878 requests failed in half a minute.

**Cause.** Its followers have promised not to desert a node that answers pings, so a starved leader had to hand over by itself, and that takes a turn.
The node fell silent only if a shard made no progress at all for 2.5 s in the middle of a turn. Waiting for a turn didn't count, nor did a turn that crawled.

**Fix.** A node whose shard has had work for 2 s without ending a turn answers no pings, if work waits under 150 ms at over two thirds of its peers ([`starvation.go`](../../internal/node/peers/starvation.go)).
Peers and routers then give it up in the usual way, so no promise or lease has changed. It stays silent until the turn ends, and for at least 1.2 s, and it counts as slow afterwards.
Time in which the whole process was held up doesn't count, nor does a wait for a commit or for a snapshot's files to be installed.
It falls silent only once for as long as it stays slow. Each silence makes work for every group on the node, and on a very full node that could be the next long turn (reasoned).

These are the requests that failed in 12 simulated runs of half a minute, of about 71,000:

| turns are up to | 3 nodes, before | now | 6 nodes, before | now |
|---|--:|--:|--:|--:|
| 3 s apart | 1,113 | 172 | 53 | 2 |
| 5 s | 3,569 | 87 | 1,226 | 25 |
| 15 s | 15,797 | 0 | 7,465 | 14 |

With every node as late as that, the 72 runs asked for 4 votes in all, both before and now.

**Cost.** A single turn of over 2 s now costs a failover of all that the node leads, on its other shards too. While it is silent it is no follower either, so a partition that has lost another replica waits.
A starved shard goes unnoticed while a snapshot's files are being installed.

**Tests.** `TestALeaderThatSeldomGetsATurnIsReplacedBeforeRequestsFail`, and on real nodes `TestANodeWhoseShardGetsNoFurtherTurnLosesItsLeaders`. Its limits are held by
`TestANodeFallsSilentOnlyForALongWaitThatItsPeersDoNotShare`, `TestAPauseOfTheWholeProcessIsNoStuckShard` and `TestANodeFallsSilentOnceForAsLongAsItStaysSlow`. No test holds the exception for snapshots.

## An offer that was ignored in the middle of a move

**How it showed.** In [a tester's check](../promises-checked-a-fourth-time.md#what-is-broken-at-6ea5554) a node was cut from all routers for 4.1 s, and one of its partitions seemed never to be handed over. That run's record is gone, so its cause can't be known.
The same cut was then simulated about 2,300 times, among splits, merges and moves. Where nodes were prompt, no request took over 2 s. Where their turns came up to 80 ms apart, one partition stayed with its leader for 3.9 s, just as the tester had seen.

**Cause**, from that trace. The partition was being moved, as the tester's were every few seconds. Raft ignores an offer of leadership, without a word, while a change of members is committed and not yet applied.
A follower's acknowledgement of such a change both commits it and shows that the follower has caught up. So the leader sends the commit and the offer together, and a busy follower reads both before it applies anything.
After 300 ms the leader called the handover off, passed that follower over for 2 s, and proposed the move's next step. The next follower met the same, and then the third.

**Fix.** The leader repeats its offer when the transferee answers that it has that commit (`missedOffer`). It is the same offer, in the same round, and Raft already sends some twice. So no lease or promise changes.

**Cost.** One more message in some handovers.

**Test.** `TestAComplaintIsHeededAtEveryStepOfAMove`. It wasn't shown on real processes, where the complaint must fall within a move's last few round trips.

**The other cause that the simulation showed** is [F9](f9-bystanders-that-wait.md)'s stop on crowded machines, and is not fixed. If syncs take up to 80 ms, a candidate often polls again before its votes have come back.
The election then takes several terms, and the old leader may win it and have to hand over again. Requests waited 2 to 4 s in about three such cuts in ten. With syncs of up to 20 ms, and turns up to 30 ms apart, none did.
So the fix hardly shows in the sum: of about 1,500 cuts, 75 had a wait of over 2 s before it, and 72 after. With quick disks and turns up to 80 ms apart, the longest fell from 4.0 s to 2.7.

## Several waits in a row

Requests still failed in 9 of those 72 runs, against 56 before. The failures that we looked at were of requests from the fault's first second.
A request takes several turns, so a wait that is just too short for silence, a second wait and the failover can add up to its 4 s (judged by their timing only).
`TestNoRequestFailsAsALeadersTurnsBecomeASecondOrTwoApart` showed that. Falling silent sooner would trade it for elections after single long turns, which `TestABusyShardCausesNoElection` forbids at 1.5 s.

**Fix.** Once a node is slow, long waits that follow each other count as one. A single long turn is treated as before.
With turns up to 3 s apart, 8 of 60 fresh seeds had failed requests before, 223 in all. Now none has.

**Wrong turn.** At first waits were added up on any node. If all nodes' turns are up to 600 ms apart, the peers' mean wait is now and then under 150 ms by chance, and nodes fell silent in turn.
`TestLeadersThatAreAllEquallySlowStay` caught that.

**Cost** (reasoned). A starved node may fall silent, once, though its handover would have been in time.
