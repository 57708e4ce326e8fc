# D123: `/replicatedz` let the next zone go too soon

**Found by** an independent tester of the operator's tools, at `abcc0f6f`.

**How it showed.** A zone's disks were replaced, which took longer than `--grace`. Five seconds after its return `/replicatedz` passed on every node. Replacing the next zone, as the runbook allows, then destroyed the majorities of 4 partitions of 8.

**Cause.** The zone's replicas had been rebuilt in the two others, so no partition named its nodes. D4's fix had taught only `status --check` about partitions with a majority in one zone.

**Fix.** A node also waits while any such partition has no voter in its zone. Having every node wait for every such partition would be simpler, but with one zone down for good, no restarted node would ever pass.

That mended one case, and the tester had found another meanwhile: a dead node's replacement at a new address passed before any repair had begun. So every node that has just started now waits while any partition has a dead or emptied member.

**Cost.** A rolling restart that follows this probe pauses until a dead node's replicas have been rebuilt.

**Tests.** `TestAZoneThatReturnsIsNotReplicatedWhileAnotherHoldsItsReplicas`, and `TestAReplacementIsNotReplicatedWhileTheDeadNodeHasReplicas`.
