# H59: a node that its peers can't reach is never replaced, and stops other repairs

**Found by** an independent tester of control, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise.
**Promises:** P37 (the cluster repairs itself), P39 (`/readyz` gives 200 once a process can do its job), P55.
**It takes:** one fault. One node of six loses its links to the other nodes, but still reaches control.

**Expected:** its replicas can take no write, so they are rebuilt elsewhere after `--grace`, as those of a dead, full or slow node are. New tables avoid it.

**Got:** its partitions stay on two copies, with "0 replicas moving". A table made during the cut gets 6 of its 12 partitions on that node, so they begin with two copies. `status` counts the unhealthy partitions, but shows all six nodes as `up`. The node's `/readyz` gives 200.

**Runs:** 3 of 3, the longest for 5 minutes (`WAIT=300`). If the node is cut from control too, both tables are healthy 32 s after the cut.

**Cause:** a node's condition comes only from its own reports and control's own calls (`internal/control/controller/nodes.go:142`). What its peers see of it doesn't count, and only nodes in a bad condition are emptied (`internal/control/placement/plan.go:161`).

A second script showed such a node stopping the repair of a dead one. The leader gave up each move to it after 10 s. Placement held nothing against the target, which stayed the emptiest, and so chose it again.

**Fix.** Reports name the peers that a node has given up. If one of those has gone on reporting for 3 s, control knows that the link is cut. It puts no replica across such a link, and after the grace it mends the partitions that have one there. A node that reaches no other is not ready, and `status` names the links. A move that is given up for any reason counts against its target for two minutes: after one failure the zone's other nodes come first, and after two, any node. [Cut links](../cut-links.md) has the design.

**Cost.** Nodes keep pinging across a cut link. A repair whose zone has only a failing node puts two replicas in another zone, until a later try succeeds. It needs level 4, apart from the memory of failures.

**Tests.** `TestANodeThatIsCutFromItsPeersIsReplacedAndAvoided` runs both scripts. In the second, the dead node's replicas are rebuilt 20 s after its death, as they are with no cut. Placement has `TestNoLeaderStaysAcrossACutLinkFromAReplica`, `TestANodeThatNoOtherReachesIsEmptiedUntilItsLinksAreMended` and `TestARepairGivesUpATargetThatKeepsFailing`.
