# D1001: a second cluster took in the first one's nodes, and the runbook then emptied them

**Found by** an independent check of 0.5, in 5 runs of 5.

Control and one zone of nine nodes were emptied, and `found` was run while the other six were down. Those returned and were turned away, but their leaders refilled the three emptied nodes. `status` then advised `rebuild-map` for each table. That, or a reboot of control, let the first cluster's nodes in. The runbook says to empty every node that `status` lists as up, and so destroyed tables.

## The cause

Only control knew that there were two clusters, and only as a node joined. Nodes didn't turn each other away. Adopting a table recorded its members' stores, and a recorded store counted as known, so nobody looked at its escrow again.

## The fix

[A cluster has one identity](../cluster-identity.md), which nodes check of each other. A store that the catalog has only heard of from a descriptor must still show its escrow. A table with a member on a node that is turned away isn't adopted or deleted, and `status` says whose it is.

The test found a second way in. Between a founding and its first deposit, the catalog had no origin, and let in any node.

**Tests.** `TestNodesOfTwoFoundingsAreNoPeers`, `TestAnotherClustersTableLetsNoneOfItsNodesIn`.
