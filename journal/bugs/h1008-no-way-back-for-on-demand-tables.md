# H1008: 0.4 couldn't restore the backup of an on-demand table

**Found by** an independent check. After `--finish`, it said that a later release had made the backup, though nobody had changed the table.

**Cause.** From level 5 every on-demand table has a `Billing.Warm`, if only an empty one, as the mark of the new rules. A backup stored it, and 0.4 rejects fields that it doesn't know.

**Fix.** A backup leaves an empty mark out, if a restore would put the same back. Always leaving it out was wrong: a restore takes such a table for one of 0.4's, and would make a thousand partitions for a limit of ten million.

So a table whose limits, or 0.4's default of 2,000, call for several partitions still has the field. It does use a newer feature, and the manual now says so.

**Test.** `TestABackupHasNoMarkThatARestoreWouldPutBack`
