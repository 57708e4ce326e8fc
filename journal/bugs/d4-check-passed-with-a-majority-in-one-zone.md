# D4: `status --check` passed while one zone held a partition's majority, and an emptied node looked ready to Kubernetes

**How it showed.** An operator replaced disks one zone at a time, and went on whenever `status --check` passed, as the documents said.
If the first zone was down for longer than `--grace`, or a table was created meanwhile, partitions had two replicas in the second zone.
The check passed 3 s after the first zone was back, and emptying the second destroyed 26 to 36 of 60 items.

An emptied node also passed `/readyz` within half a second. The Kubernetes example's disruption budget went by that, so it allowed the next eviction.

**The cause.** Both checks answered another question than the one that they were used for. "Three replicas are up" is not "a zone may go",
and "this process can work" is not "this node has its data back".

**The fix** is in [`redundancy.go`](../../internal/control/controller/node_redundancy.go). `Healthy` and `/readyz` mean what they did.

- Control counts the partitions that have two replicas in one zone, before or after any move that is under way. The check fails on them.
- With fewer than three zones no placement could pass, so they aren't counted. `status` and the documents then say to take one node at a time.
- A ready node asks control whether all partitions that name its address are healthy, and passes the new `/replicatedz` once they have been.
  Control answers only from what it has heard at least 3 s after the node began to ask. The example's probe uses that path.

The node can't answer that alone: one with an empty disk doesn't know what it should hold. And its answer stays yes for the rest of its run.
Otherwise every peer of a node that is down would turn "not ready" too, and Kubernetes treats such pods as cheap to evict (reasoned: the example has never run on a cluster).

**What it cost.** After a zone has been rebuilt elsewhere, the operator waits for balancing before the next one: about 150 s for 20 empty partitions,
and the time to copy a zone if they hold data. A node needs control, and about 4 s more, to become ready in Kubernetes' eyes.
While any node is asking, control looks at every partition once a second. Reports and `DescribeCluster` have new fields.

**Tests.** `TestReplacingDisksZoneByZoneLosesNothing` (at full size only, since it waits for balancing) and `TestTheKubernetesProbeWaitsUntilAnEmptiedNodeIsRefilled`, on real processes.
The rules are in `TestStatusCountsThePartitionsThatOneZoneWouldTakeWithIt`, `TestAMoveCountsAgainstAZoneFromItsStartToItsEnd` and `TestANodeIsReplicatedOnlyOnNewsFromAfterItsStart`.

**Attacked, and held.** For 80 s, a node or a control process was emptied as soon as all of its role passed the example's probes: 11 nodes and 16 control processes in all. None of 53 tables and 2,120 acknowledged items was lost.
An emptied control process is `waiting` to `status --check` until it votes again (seen in the code).
