# D124: a schedule can delete a set that another cluster is restoring

**Found by** an independent tester of the operator's tools, at `abcc0f6f`.

**How it showed.** The store failed writes for 6 s as `restore-all` began. The schedule deleted the set, and the table stayed `CREATING` for good.

**Cause**, from reading. `markRestore` notes its mark as made before it is stored, and ignores a failure.

**It is open.** No fix has been tried. `TestAScheduleSparesASetThatIsBeingRestored` shows it.
