# D126: a complete set can lack a table that was made again during `backup-all`

**Found by** an independent tester of the operator's tools, at `abcc0f6f`.

**How it showed.** One of 81 tables was deleted and made again before its turn. The set was `AVAILABLE`, and `restore-all` succeeded without naming that table.

**Cause**, from reading. `BackupSets.Gone` goes by the table's ID, and a table that is gone counts as done.

**It is open.** No fix has been tried. `TestACompleteSetLacksNoTable` shows it.
