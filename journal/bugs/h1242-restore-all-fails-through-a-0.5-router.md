# H1242: `restore-all --at` always failed through a router of 0.5

**Found by** an independent check. It exited at once with "Heatsink does not support the parameter SourceCluster", so the runbook for a bad deploy failed in a half-upgraded cluster. The fix of D1024 had caused it, and no release has it.

**Cause.** The command sent that parameter to `ListTimelines`, and routers reject what they don't know.

**Fix.** On that refusal it asks again without it, and selects the cluster itself. Such a router lists no ID that another has gone on from, so naming one fails until the router is upgraded.

**Test.** `TestTimelinesAreListedThroughARouterThatKnowsNoSourceCluster`.
