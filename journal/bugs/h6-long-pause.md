# H6: after a pause of five minutes a router never answered some requests, and could lose a node for good

**How it showed.** Routers were stopped for 305 s under load. Three of 60 left requests unanswered for good. In the state machine, one that lost a probe in the same way never again asked that node who leads.

**Cause.** A stream could end in two ways. A failure recalled its tries. The timer for idle streams didn't, and judged only by when the stream had last been heard from.
A router that woke, and took new requests before that timer ran, closed the stream under them.

**Fix.** `Router.end` is the only way in which a stream ends, and it recalls all that the stream carried. And a stream is idle only if nothing waits for its node.

Recalling alone was tried first, and was not enough. With long pauses in the chaos test, 53 of 4,000 seeds still answered a request up to a second late.
A stream also carries a ping. If it was closed with one outstanding, its node seemed to grow silent with no stream to hear it on, so its window shut, and nothing went through the queue behind it.
Asking whether the node had been silent didn't mend that either: a pause is taken off the silence, which is then zero just as the timer runs. What counts is whether an answer is owed.

**Cost.** None.

**Tests.** `TestARequestThatFollowsALongPauseIsAnswered`, `TestARouterStillFindsLeadersAfterALongPause`, and `TestNoPauseOfTheRouterLeavesARequestOrItselfInTheWrongState`, which is the chaos test
with pauses of up to ten minutes, and events in any order on waking. Over half of its 100 seeds fail without the fix, and 6,000 have passed with it. The pause of real processes was not repeated.
