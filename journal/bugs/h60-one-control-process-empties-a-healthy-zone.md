# H60: a control process that can't reach a healthy zone empties it

**Found by** an independent tester of control, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise.
**Promises:** P42 (partial cuts leave no useless leader), P49 (replicas go to three zones).
**It takes:** one fault. The elected control process loses its links to one zone's two nodes, of six. They still reach the other two control processes, all nodes and the router.

**Expected:** control hands over to a process that every node reaches, as it does when four or six nodes are cut. Nothing moves.

**Got:** it stays elected, calls both nodes dead after `--grace`, and moves all their followers into the other two zones. Those partitions then have a majority in one zone, though no zone is down. The leaders stay behind, so changes to their tables hang (see `node-cut-from-control-keeps-leading`).

**Runs:** 3 of 3 (8 of 12 partitions, twice, and 28 of 36). If the same cut hits a process that is not elected, 0 of 12.

**Cause:** `internal/control/catalog/reach.go:65` compares how many nodes have lately *called* each process. A node that reaches the elected one never calls the others. So a follower that all six can reach counts 2, against the leader's 4. A handover takes more than half of the nodes, which one zone of three never is. Reports aren't relayed either (`internal/control/relay.go:39`).

**Fix.** A control process now relays a node's reports, as it did a router's calls, and the elected one sends its calls to that node back the same way. So nobody hands over, and nothing moves. [Cut links](../cut-links.md) says why that beats a handover.

**Cost.** Such a node shows as down for up to a second or two as the cut begins. Each of its reports then takes 0.3 s longer, since it tries the elected process first, and each call to it takes a new connection. It needs level 4.

**Tests.** `TestControlEmptiesNoHealthyZone`, which is the tester's script, and `TestEveryFeatureWorksAcrossAnyOneCutLink`.
