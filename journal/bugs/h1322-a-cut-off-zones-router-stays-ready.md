# H1322: a router in a zone that is cut off stays ready

**Found by** an independent check of the fix of [H1028](h1028-a-router-without-nodes-stays-ready.md). One zone of three was cut off, with its node, control process and router. From 15 to 40 s later that router served none of 24 requests, and `/readyz` always gave 200. Another served all of its 1,799.

**Cause.** `WatchReach` is content with any reply from any node, and a zone has nodes of its own.

**It is open**, and no fix has been tried. A router that is out of touch with control could leave if it reaches no leader, or the nodes of only one zone of several. A mistake in that rule would take every router out of the load balancer while control is down, so it needs tests on real processes with each kind of cut.

Two smaller gaps were seen once each. A router that restarts during its cut is ready for 6 s. One that stands aside is ready again for 6 s when control dies, since its lease ends before it counts as out of touch.

**Test.** `TestARouterThatReachesOnlyAMinorityKnowsThatItIsCutOff`, which is marked as expected to fail.
