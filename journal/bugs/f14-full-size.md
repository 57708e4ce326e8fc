# F14: the store collapsed at production's size, and now its routers fall behind there

The collapse did not come back in a second run of that size. This bug stays open, because that run still fell short of the load.

**How it showed.** With 600 nodes and 200 routers, at a third of the load and with no fault, [the store collapsed](../scale.md#what-gave-way) and stayed down. It gave no wrong answer.

**Cause.** The machines couldn't pass all the packets. Lateness then made the store send more: it gave up nodes that were only slow, looked for new leaders, and asked again.

**What was tried.** [Lateness now reduces traffic](../lateness.md), and a request takes [fewer packets](../packets.md). On 72 nodes and 108 routers, where 0.2 had collapsed at 31,000 requests a second, the store served 42,000 and recovered from overload.
That was at `0378abd`.

At `a34bdfb` the simulation ran production's shape in full, once: 1.5 million requests a second for three simulated seconds. It broke no promise, and a request took 5.3 packets. That says nothing of what real machines do at their limit.

At `6f839f66` and `15be8c16`, [one cell of 60 nodes](../one-cell.md) ran behind 200 routers, so that each node and stream had production's rate. Offered more than its machines could serve, it refused the excess and did not collapse.

At `f29d5ffe`, [600 nodes and 197 routers](../full-size.md) served 1.38 million a second, and 1.31 million when offered 2.26. The routers were the limit, so the nodes' network was never saturated as it had been. There were also twice as many machines, of half the size, so not all of the gain is the store's.

On one machine, a router on a simulated poor host then showed [why a core was idle](../routers-lock.md): its loops parked on its lock. They no longer do. That has not been confirmed at full size.

**Answers over 5 s.** A request's 4 s count from when its router reads it, so the time that it lay in its socket comes on top. Counting that time would take a system call for every request, in a router that is already behind. It was not tried.

**Test.** `TestARequestThatARouterReadsLateIsAnsweredInTime` showed that with a pause, until [it was mended](#time-in-the-socket). Falling behind takes hundreds of machines, and `heatsink bench fleet` is the way to run it.

**At `10f32304`**, [the full size](../where-the-time-goes.md#the-second-run) served 99% of its load. The typical router kept up, and those on starved hosts did not.

## Time in the socket

It now comes off a request's 4 s, down to one. We had thought that this needs a system call for every request. But a request can't have lain in its socket for longer than the connection has been idle, so only those idle for over 500 ms are asked about. A request that is over 4 s old keeps its whole time: it is late whatever happens, and would only be refused, or end unknown, for nothing.

`TestARequestThatARouterReadsLateIsAnsweredInTime` has lost its mark, and `TestTimeInTheSocketCountsTowardTheFiveSeconds` has the arithmetic. The call's cost was not measured: every write already makes the same one.

**Still open.** A router whose own network is late takes that for a queue at every node. `TestARouterWhoseOwnNetworkIsLateRefusesNobody` is marked, and [two designs](../outliers.md#a-delay-that-all-share) did not mend it safely.
