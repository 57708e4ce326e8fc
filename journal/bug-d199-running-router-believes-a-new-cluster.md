# D199: a running router rejects good keys when an empty catalog hears only empty nodes

**Found by** an independent tester of old catalogs, at `c780d16c`.

**Promises:** P104 and P13. [The escrow](escrow.md#what-it-doesnt-reach) calls this a limit.

**How it showed.** One zone, with two of six nodes and the only control process, came back with new disks. The other nodes reached control 6 s later. Meanwhile a router that had never stopped answered a good key with `UnrecognizedClientException`, and said that a live table didn't exist. Without the cut it didn't show, in one run.

**Cause.** `Escrow.heardEnough` takes two nodes that know of no others for a new cluster. The router's `Watch` names an earlier founding, which shows that it isn't one, but control doesn't use that.

**Script.** `experiments/escrow/running-router-believes-a-new-cluster`. With `--control` the zone's nodes keep their disks, and it passes.

**Fix.** A router's call shows that it has known another catalog, with other nodes. While such a router calls, an empty catalog doesn't take empty nodes for a new cluster.
If the empty nodes have reported first, the call takes the conclusion back: control begins its catch-up again, and keeps the keys that were made meanwhile. A node that control knows only from a refilled replica counts as one that the router alone knows. Making every new cluster wait 3 s for routers would have slowed each first start, and missed a router that calls later.

**Cost.** If you wipe a whole cluster and give its nodes new addresses, restart its routers too.

**Tests.** `TestARunningRouterShowsThatAClusterIsNotNew` and `TestARouterThatCallsAfterTwoEmptyNodesStillShowsThatAClusterIsNotNew`.

**What is open.** Until such a router calls, control has heard [just what a new cluster's hears](escrow.md#what-it-doesnt-reach): `TestTwoEmptyNodesDoNotPassForANewClusterThoughNoRouterIsRunning`. A step that a new cluster must take, such as a flag, would close that, but the documented commands that start a cluster have none.

A router that first calls after control has rebooted isn't believed either, as a tester of this fix showed: `TestARouterUndoesAFalseStartAfterControlHasRebooted`. We tried believing a router whose founding has a lower number than the catalog's first. That passed on the controller, and did nothing on real processes, since routers name a founding by a random ID. It was undone. The catalog would have to list its own foundings' IDs.
