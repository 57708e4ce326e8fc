# F92: an overloaded router had a healthy leader replaced

## How it showed

CI found it. Under the race detector, `TestOverloadCausesNoElectionAndEndsWithTheStorm` counted an election. Some 50 runs on three or four starved cores then passed.

So we logged how near each rule that moves a leader came to firing. In ten runs no ping was 100 ms late, no node began to think itself slow, and no leader was silent for 250 ms.
But in one, all three routers had round trips of over 150 ms for nearly half a second, where 300 ms make a link *bad*. Only the node's own lateness of 2 ms kept them from complaining.

With the routers pinned to one core, and the rest on six others, the nodes were not late at all. The test then failed 6 runs of 6, and all 166 complaints were of a bad link. The logs of CI's own failure were not kept, so that it had this cause is inferred.

## The cause

The test's replies have 371 KB each. A router that is short of CPU can't read them as fast as they come, so they queue in its own socket. It timed each round trip as it read the reply.
Its links to the followers carry next to nothing, and stayed prompt. One late link between two processes that are otherwise on time counts as bad, so the router asked a follower to take over.

## The fix

The reader of a stream notes since when it has been unable to empty its socket. Once that is 50 ms, the round trips until then are no evidence of a bad link. A link that is really slow leaves the socket empty. The window still goes by the whole round trip, so such a router still sends less.

`TestAReaderThatIsBehindDoesNotCallItsLinkBad` and `TestASlowReaderIsBehindUntilItHasEmptiedItsSocket` test the two halves. The line that joins them is tested only by the test on real processes.

| code | routers pinned to one core | as CI runs it, on four cores |
|---|---|---|
| 0.3 | 0 of 6 pass | nearly all pass |
| No evidence while the router's timers are late for an eighth of the time | 1 of 6 | not run |
| **No evidence while its reader is behind** (chosen) | 8 of 8 | 30 of 30 |

## Wrong guesses

- **That it was [F15](f15-onset-of-a-plateau.md).** No packet was lost, and no peer given up.
- **That the node's event loops were behind.** Nearly all of each round trip was on the way back.
- **That a router which is behind has late timers.** A stream is read 256 KB at a time, so that other work gets its turn. The timers were often punctual while a second's worth of replies waited.

## The cost

A router doesn't report a link as bad while it is behind in reading it. It still reports a leader that is silent.
