# K17: after an old catalog, a late `DeleteTable` can delete the next table of that name

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** lost data.

**Promise:** P57 and P62.

**What it takes:** a client whose clock is 5 minutes fast deletes a table. A new table takes the name, and is written. Control's folders go back to a copy from before the deletion, and control takes the new table back. A copy of the `DeleteTable` then arrives.

**Expected:** no effect.

**Got:** a 200, and the new table is gone with its item.

**Runs:** 3 of 3. The control, in which the client's clock is right, passed 2 of 2.

**Cause:** an old catalog bars the calls that it missed only if they are dated before it began to run (`internal/control/controller/decisions.go:118-127`). Signatures that are dated ahead of that are still accepted.

**Fix.** The [escrow](../escrow.md) holds the outcomes of the 1,024 calls that were signed last, rejections included, and the latest date among the rest (level 4). An old catalog gives a copy its first outcome, or refuses it by that date.

A late *write* from a fast clock could reach the next table in the same way. So the escrow also has the date of each deleted table's last write (`TestATableRefusesItsPredecessorsWritesFromAFastClockAfterAnOldCatalog`).

**Cost.** A table that takes such a name after the going back stays `CREATING` until that date. If an old catalog has missed over 1,024 calls from fast clocks, it refuses changes until the true time has passed their dates.

**Tests.** `TestALateDeleteTableSparesTheNextTableThoughItsClockWasFast`, and on real processes `TestALateDeleteTableSparesItsSuccessorAfterAnOldCatalog`.
