# D1280: a router could finish another cluster's upgrade

**Found by** a review of 0.5, by reading. It has not been shown on separate processes.

A cluster is half upgraded, and a mistaken `found` begins a second one at the newest level. A router that has kept running takes that level, and sends it with its requests to the first cluster's nodes. They take it, and those on the old release exit. Once the first cluster's control is back, the router's report could raise its level too. A level can't be lowered.

**The cause.** A process took a level from anyone with the same secrets.

**The fix.** A level travels with [its cluster's identity](../cluster-identity.md). Nodes refuse another cluster's requests, and control ignores its level. A router that would carry a higher level into another cluster exits, and says why.

**Tests.** `TestANodeTakesNoLevelFromAnotherCluster`, `TestAnotherClustersRouterFinishesNoUpgrade`, `TestALevelIsNeverCarriedBackIntoAnotherCluster`.
