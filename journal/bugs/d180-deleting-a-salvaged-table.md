# D180: deleting a salvaged table undoes acknowledged transactions in others

**Found by** an independent tester of lost and old disks, at `6f234acb`. Earlier releases can't salvage.

**How it showed.** A payment got a 200, and its deciding table lost two disks and was salvaged. `settle-locks` listed its lock in a sound table. After a `DeleteTable` of the salvaged one, the lock and the payment were gone (P67, P1).

**Cause**, from reading. `mayOweOutcomes` in `shard/listing.go` ignores `SalvagedIn`. So the tombstone records no lost outcomes, and nodes answer *aborted*, as in [K4](k4-lost-table-undoes-transactions-elsewhere.md).

**Script.** `experiments/salvage/delete-after-salvage` (at `539f7ade`). It showed in 3 runs of 3, and in neither of 2 controls.

**Fix.** A salvaged partition says so as it lists its writes, and the table's tombstone then records that outcomes may be lost. `TestASalvagedPartitionTellsItsTablesDeletionThatOutcomesMayBeLost` shows it.

**Cost.** Any lock that such a table leaves behind waits for an operator.
