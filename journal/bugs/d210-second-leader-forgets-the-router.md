# D210: D199 returns if control restarts during its wait

**Found by** an independent tester of the late fixes, at `9abd6f81`. It breaks P13.

A zone with two nodes and control gets new disks, and is cut off from the other nodes. Control rightly waits, since a running router knows those. If control then restarts on its own folder, it takes the cluster for a new one.
The router rejected a valid key's writes with `UnrecognizedClientException`, in 3 runs of 3.

**Cause**, from reading. `Open` (`internal/control/controller/records.go`) sets `beganEmpty` only if the catalog knows no node, and the first controller has saved the two new ones.

**Script.** `e2e/scripts/catalog/second_leader_forgets_the_router.py`. It passes with `--control`, which leaves the restart out.

**Fix.** A catalog is empty until its keyring has been saved, and that now happens only once it has caught up, or a node has shown that the cluster has a past. One of level 3 always has a keyring, and no new record is needed that 0.3 couldn't read.

`Open` may still conclude before any router has called. The router's call then [undoes that](d199-running-router-believes-a-new-cluster.md), before the router is given any keys.

**Cost.** None beyond D199's.

**Tests.** `TestASecondLeaderStillBelievesARunningRouter` plays the script. `TestARunningRouterIsBelievedByALaterControllerAndAfterAFalseStart` tries an election and a founding.
