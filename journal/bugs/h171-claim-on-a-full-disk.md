# H171: a node that was upgraded on a disk with no byte free exited at every start

**Found by** an independent tester of upgrades, on real processes.

**How it showed.** Another program filled the disks of a stopped cluster of 0.2. On this release each node then exited with *no space left on device*, and its ballast unused.

**Cause.** A start rewrites the folder's `HEATSINK` file if that is old, missing or damaged. It does so before it opens the store, and only the store could give up the ballast.

**Fix.** That write may take the ballast's room too, after the same 2 s as any other (`WriteBeforeOpen`). The folder's owner is checked first, so no other cluster's ballast is touched. An independent tester of this fix showed that control had the same mistake, and it now gives up its ballast too.

**Cost.** None.

**Tests.** `TestOnlyAWriteThatLacksRoomTakesTheBallastsBeforeTheStoreIsOpen`, and `TestControlStartsOnAFullDiskThoughItsClaimIsDamaged`, which runs that tester's script.
