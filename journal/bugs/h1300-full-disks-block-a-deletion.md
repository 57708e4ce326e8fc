# H1300: on exhausted disks, a table with recovery could not be deleted

**Found by** an independent check of [deletions that wait](../deleting-with-a-history.md), which had caused it. With 20 MiB free, the table stayed `DELETING`.

**Cause.** The deletion waited for shipping, shipping for room, and room for the deletion.

**Fix.** Control marks the orders of a table that is being deleted, and those are logged on any disk, as the deletion itself is.

**Test.** `TestExhaustedDisksShipOnlyATableThatIsBeingDeleted`.
