# D183: two lost nodes that wake after a salvage serve as a second group

**Found by** an independent tester of lost and old disks, at `6f234acb`. Earlier releases can't salvage.

**How it showed.** Two nodes and a router were paused. The nodes were declared lost, their table was salvaged, and all three woke. Of 40 new acknowledged writes, 2 to 7 were lost, and strong reads were stale (P1, P9).
With control and the last replica down, all 40 were lost. The runbook says only that a disk that returns has its replicas deleted.

**Cause**, from reading. The two are a majority of the old group until they hear otherwise, and the salvage doesn't wait for every router to have the new descriptor.

**Script.** `experiments/salvage/lost-pair-wakes` (at `539f7ade`). It showed in 3 runs of 3, in 2 of 2 with `--away`, and in neither of 2 controls.

**Fix.** The pair can't be stopped: to them and their router, waking with control and the third node down is an ordinary fault, which they must serve through. So the routers are fenced. `salvage` refuses while any is silent, and ends only once each has reported that it has dropped its old map.
Control also forgets no silent router while a node with replicas is down. `TestNoRouterUsesTheLostNodesOfASalvagedTable` shows it. The script now wakes its router if the salvage asks for that.

Until the command has ended, a write can still go to a pair that wakes just then, which is among the losses that the operator accepts. A router that the operator removes is taken to be stopped.

**Cost.** A dead router must be removed first, and the command takes about a second longer.
