# F15: the onset of an overload of the network can cause elections, and leave writes in doubt

This bug is partly open: it is about twenty times rarer.

## How it showed

`TestTheOnsetOfAPlateauLeavesNoWriteInDoubt` simulates three nodes whose load leaps to many times what their links can carry. Its 12 seeds pass, but that is luck. Of seeds 0 to 359, these had elections or writes that ended unknown:

| code | seeds that fail |
|---|---|
| `8412c88`, before this release's fixes | 18 |
| just before the fixes of [H18](h18-useless-leaders.md) | 25 |
| just after them | 26 |

So it is an old bug. The differences are within chance. No answer is wrong: a write that ends unknown can be retried.

## The causes, and their fixes

A full link drops packets, and TCP's backoff then keeps one connection silent for 1.4 s after three losses in a row, and 2.4 s after four. Such runs were common, since the silence itself made more traffic.

| cause | fix | the test that fails without it |
|---|---|---|
| A window aimed at 175 ms of queueing, which is more than these links can hold. So it filled them until they dropped. | It aims at 100 ms while packets are being lost, and grows more slowly on a strained link. | Only the seeds |
| A silent connection had its partitions probed, 64 at a time. Each round drew 7 KB from the other nodes, a whole queue's worth. | On a strained link a round has half as many as the tries that are usually under way, or 8. | `TestRoundsOfProbesAreSmallOnAStrainedLink` |
| When it spoke again, all that had been held went at once, if its last answers had been quick. | The window then takes the delay to be at its target. | `TestWhatWasHeldThroughAShortSilenceIsNotSentAllAtOnce` |
| A node gave up a peer whose pings were held up, while its other messages were arriving. | While a link is strained, the wait counts from the last message of any kind. | `TestAPeerWhosePingsAloneAreHeldUpOnAFullLinkIsKept` |
| A router complained of a leader just as it replaced the connection, or after 830 ms if the link was not yet paced. | It waits 2.8 s on a paced link, or if its link to the follower is strained too. | Only the seeds |
| A write that had waited 3.7 s was still sent. | On a congested link it is refused once only 1.5 s are left. | `TestAWriteThatHasWaitedLongIsRefusedRatherThanRiskedOnACongestedLink` |

## Wrong guesses

- **That patience could go by lateness.** A node whose link overflows in bursts often measures none: the pings that get through are quick, and the others bring no round trip. Hence *strained*, for which one late ping is enough.
- **Waiting 2 s longer for any peer on a paced link.** That took the failures among 120 seeds from 8 to 2, but would put off every real failover on a busy network. A peer that is paused or cut off sends no other messages either, so it now gets no longer than before.
- **That any message is a sign of life.** A deaf node goes on sending until it gives its peers up, and a seed of `TestSeeds` then had writes stop for too long. A peer that says it has given us up now gets no reprieve (`TestADeafPeerThatHasGivenUsUpEarnsNoReprieve`).
- **Growing by half on every strained link.** A network that was only 100 ms late then had 6% refused.

## The result

Of seeds 0 to 359, on which the fixes were chosen, 2 fail, and of 600 new ones, 1. All three have only elections: no write ended unknown.
Packets are dropped a third less often, and as much is served as before: 1,020 a second, against 1,025.

## The cost

- On links that hot keys fill, those are served about 10% less.
- A leader that is silent to a router alone is replaced after 2.8 s, not 2, on a paced link. It is 2.8 s too, not 0.83, if that router's link to it was late in the last 5 s, and its links to the followers have been since it fell silent.
- After a failover on a paced network, a router with few requests under way finds its new leaders more slowly, 8 in a round (reasoned).
- A node that falls silent for a stalled read gives no warning. If its shards go on sending and a link is strained, it is given up as much as 3 s later (reasoned).
- Some writes that would have been served after waiting 2.5 s are refused.

## The fix caused two bugs

A moment's lateness left links strained for 5 s, and a failover in that time could take far longer than the 1.5 s that are promised.
`TestAFailoverIsPromptAfterAHiccupOfTheNetwork` shows both cases, in a simulated cluster of six.

| the leader | before the fix | with it | now | how |
|---|--:|--:|--:|---|
| hears nobody | 0.96 s | 2.6 s | 1.15 s | It kept its peers for a while, as if the network had stalled, and what it sent earned it a reprieve. A node that has had nothing from a peer for 1 s now gives it no lease, which ends the reprieve. |
| can't be reached by routers | 0.96 s | 2.0 s | 0.96 s | The follower's link now counts only if it has been late since the leader fell silent. |

Crashes, pauses, isolation and cuts of one link held after such a hiccup, on 3 and 6 nodes with ten seeds each: the longest wait was 1.06 s.
A write that is refused for having waited too long has had no effect, since one that is in doubt is never refused (reasoned).

## Idle nodes that were found slow

At `82ef80ec`, 23 of the 1,000 seeds failed, and not 3. In most of those that we traced the elections were handovers, before any load: creating the table filled the links for a moment, and a node found itself [slow](../slow-nodes.md) seconds later.
Its peers were resting by then, so its last round trips were one or two seconds old, and each late one counted for all that time.

A resting peer is now no witness, and a node that suspects itself ends the rest (`TestAMomentsLatenessMakesNoIdleNodeSlow`). That costs it ten pings a second to each peer meanwhile. An idle node that really is late for 1.2 s or more is now found slow, as a busy one is.
Of seeds 0 to 399, which include those that we traced, 4 now fail, where 13 did.

## What is left

A connection can still lose a packet five times in a row. And the test counts elections from the start: in seed 194 they come as the table is created, before any load, because the nodes' first pings are lost and the founder is given only 500 ms.

`TestNoOnsetOfAPlateauLeavesAWriteInDoubt` now runs 1,000 seeds, and is marked as failing.
