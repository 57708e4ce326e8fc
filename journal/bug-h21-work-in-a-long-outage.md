# H21: routers and nodes don't come to rest during a long outage

**This is open,** and the fix of [H18](bug-h18-useless-leaders.md) made it show.

**How it shows.** About one in a hundred of the simulation's seeds in which every node is cut off for half an hour ends with "the run is making work without end", after nearly 14 minutes.
Time still passes: it is about 1,800 events a second in a cluster of five nodes and three routers, and no livelock. Over 24 seeds, a whole run took a median of 0.9 million events at 8412c88, and takes 1.4 million now.

**The cause, in part.** A router now pings a node that it can't reach once a second for an hour, and looks at it on every beat meanwhile. With that hour cut to 30 s, both failing seeds pass.
But they still take over 2 million events. A profile of one shows much of the rest in admission, whose tables go on ticking and asking their pool though nobody sends a request. Why they do was not traced.

**What was tried.** Only that cut, which was not kept: control would then give leaders to a node that routers still can't reach, which is H18 again and worse.
The bound on work was left as it is.

**Test.** `TestALongOutageStaysWithinTheBoundOnWork` runs one of the seeds, and is marked as expected to fail.
