# D281: a set that is given up just after control has moved leaves its backups

**Found by** an independent tester of the operator's tools, at `b12e3428`. A reader had suspected it.

**How it showed.** Control got new addresses during a set, and the set was deleted before the store had been mounted there. The call got a 200 and the set went, but three of its backups stayed `AVAILABLE` for good.

**Cause.** Giving up a set deletes only the members that it has started. A move resets that count, so that the set goes through its list again.

**Fix.** A set that has moved deletes every member.

**Cost.** A job for each table that had no backup yet. And in a copy of a cluster that shares the original's store, deleting the set that both are making now deletes the original's backups of it, whenever it is asked. Before, it deleted those that it had come to.

**Tests.** `TestASetThatIsGivenUpAfterControlHasMovedDeletesEveryMember`, and on real processes `TestASetThatIsGivenUpAfterAMoveLeavesItsFinishedBackupsToBeDeleted`.

**Since then.** [Only the founding that began a set writes under its ID](../backup-writers.md). A later one lists the set as failed, which replaced that fix and its tests.

The cost above was later judged the worse bug ([D1240](d1240-a-copy-deletes-the-originals-backup.md)). Deleting a failed set now leaves its finished backups on purpose, and the command says so.
No command deletes them together: `TestAFailedSetsBackupsCanBeDeletedWithIt` is marked as failing.
