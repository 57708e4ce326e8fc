# D125: a set can be deleted while another cluster restores it

**Found by** an independent tester of the operator's tools, at `abcc0f6f`.

**How it showed.** With two clusters on one store, `backup-sets delete` succeeded in one, and the other's restore could never end.

**Cause**, from reading. A deletion looks only at its own catalog's jobs. Restores leave marks only on scheduled backups, and only the schedule reads those.

**It is open.** No fix has been tried. `TestASetIsNotDeletedDuringItsRestore` shows it.
