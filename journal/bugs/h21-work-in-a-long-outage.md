# H21: nodes didn't come to rest during a long outage

The fix of [H18](h18-useless-leaders.md) made it show.

**How it showed.** About one in a hundred of the simulation's seeds in which every node is cut off for half an hour ended with "the run is making work without end", after nearly 14 minutes.
Time still passed: it was about 1,800 events a second in a cluster of five nodes and three routers, and no livelock.

**Cause.** Work that outlives its tokens is paid for again, and the outage began with such work. With no leases nothing was minted, so each node owed a few tokens for as long as it lasted.
A table that owes never goes idle, and asks its pool five times a second, which calls on every host. In a trace, eight tables on five nodes owed the same 0.1 to 12 tokens after 100 s and after 600.

**The fix.** What is left of a surcharge is forgiven 10.8 s after the last was added. No window holds that work by then, so it costs nothing.

**A wrong guess.** A router pings a node that it can't reach once a second for an hour, and with that cut to 30 s the failing seeds passed. That only made room, and it would have brought H18 back. The pings remain, and so does the bound on work.

**Tests.** `TestASurchargeThatCannotBePaidIsNotAskedForForEver`, and `TestALongOutageStaysWithinTheBoundOnWork`, which runs one of the seeds.
