# D126: a complete set can lack a table that was made again during `backup-all`

**Found by** an independent tester of the operator's tools, at `abcc0f6f`.

**How it showed.** One of 81 tables was deleted and made again before its turn. The set was `AVAILABLE`, and `restore-all` succeeded without naming that table.

**Cause**, from reading. `BackupSets.Gone` goes by the table's ID, and a table that is gone counts as done.

**Fix.** A set goes by names. A table that has taken a listed one's name is backed up in its place. If it comes only after that turn, the set ends as `INCOMPLETE` and names it. A member counts as gone only if control is sure that no table has the name.

**Cost.** A set can end as `INCOMPLETE` where it used to be called complete.

**Test.** `TestASetTakesATableThatHasReplacedAListedOne` (`internal/control/controller`).
