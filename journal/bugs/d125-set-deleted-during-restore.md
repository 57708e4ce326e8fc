# D125: a set can be deleted while another cluster restores it

**Found by** an independent tester of the operator's tools, at `abcc0f6f`.

**How it showed.** With two clusters on one store, `backup-sets delete` succeeded in one, and the other's restore could never end.

**Cause**, from reading. A deletion looks only at its own catalog's jobs. Restores leave marks only on scheduled backups, and only the schedule reads those.

**Fix.** A restore keeps an empty file in `restores/`, writes it anew each minute, and removes it before its table opens. `DeleteBackup` and `backup-sets delete` are refused while another cluster has one that is under ten minutes old. The schedule's marks could not serve: they stand for a day, and a person must be able to delete a set as soon as it has been restored.

A tester found that the first fix held a restore up for minutes if the store left writes unanswered. Each now gets 5 s (`TestARestoreEndsThoughTheStoreLeavesWritesUnanswered`).

**What is left.** The store has no locks. A deletion that comes in the instant before a restore is announced, or between two tables of a `restore-all` while none is loading, is accepted. The age was judged by the store's clock against control's, which was [D342](d342-slow-store-clock-deletes-a-backup.md).

**Cost.** A restore writes a file each minute, and one that dies blocks deletion for ten minutes.

**Test.** `TestNothingIsDeletedWhileAnotherClusterRestoresIt` (`internal/control/backups`).
