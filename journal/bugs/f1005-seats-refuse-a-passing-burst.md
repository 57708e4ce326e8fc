# F1005: a passing burst was refused if it filled its clients' pools

**Found by** an independent check of release 0.5, on real processes and with no fault.

**How it showed.** Game servers loaded and then saved 1,000 new players within 0.4 s, on a write budget of 500. No key was hot, and 2 to 20% of the saves were refused.

**Cause.** The line for connections put over 30 ms between a player's load and its save. That made two visits, so the save needed [a seat](../pools.md), and full pools had theirs cut. In the simulation, at a budget of 2,000, a second rule refused some too: a queue that kept its length for 0.5 s was taken for an overload.

**Fix.** A key needs a seat only once it comes again for the same kind of request, or for a third time. A queue must keep its length for 0.8 s. [The three rules](../three-rules-for-bystanders.md) has the other options.

On real processes, none of 3,000 saves was then refused, and none of 12,000 at four times the size.

**Tests.** `TestAPassingBurstWaitsThoughItFillsItsPools`. The scorecard has the shape `round-ends`.

## The limit

A player who makes two writes in such a burst, over 30 ms apart, still needs a seat for the second (reasoned). Its history is that of a key in a game loop's first tick, and sparing those got 16 times as many bystanders refused in the shape `ticks3`.
