# D182: a salvaged partition deletes items though time to live is off

**Found by** an independent tester of lost and old disks, at `6f234acb`. Earlier releases can't salvage.

**How it showed.** Time to live became `DISABLED` while one node was down, and before any item was due. The other two lost their disks. After the salvage all 50 items were gone, though the last replica had held them (P20, P1).

**Cause**, from reading. The order to salvage carries no settings, so the replica leads with those that it last applied, and expiry runs before control corrects them.

**Script.** `experiments/salvage/salvage-expires` (at `539f7ade`). It showed in 3 runs of 3, and in neither of 2 controls.

**Fix.** The order carries the table's settings, and the replica appends them to its log, so it has applied them before it serves. Writing them into its state would have voided the writes that were still in that log. `TestASalvagedReplicaHasItsTablesSettingsBeforeItServes` shows it.

**Cost.** None.
