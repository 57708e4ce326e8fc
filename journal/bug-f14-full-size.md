# F14: the store collapsed at production's size, and the cure has been run only on a tenth of it

This bug is open, in that nobody knows whether it is still there.

**How it showed.** With 600 nodes and 200 routers, at a third of the load and with no fault, [the store collapsed](scale.md#what-gave-way) and stayed down. It gave no wrong answer.

**Cause.** The machines couldn't pass all the packets. Lateness then made the store send more: it gave up nodes that were only slow, looked for new leaders, and asked again.

**What was tried.** [Lateness now reduces traffic](lateness.md), and a request takes [fewer packets](packets.md). On 72 nodes and 108 routers, where 0.2 had collapsed at 31,000 requests a second, the store served 42,000 and recovered from overload.
That was at `0378abd`. The transport, the window and the choice of leaders have changed since, and the full size has not been run again.

At `a34bdfb` the simulation ran production's shape in full, once: 1.5 million requests a second for three simulated seconds. It broke no promise, and a request took 5.3 packets. That says nothing of what real machines do at their limit.

At `6f839f66` and `15be8c16`, [one cell of 60 nodes](one-cell.md) ran behind 200 routers, so that each node and stream had production's rate. Offered more than its machines could serve, it refused the excess and did not collapse.

**Test.** None, since it takes hundreds of machines. `heatsink bench fleet` is the way to run it.
