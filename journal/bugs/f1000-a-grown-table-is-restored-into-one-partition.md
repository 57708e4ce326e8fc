# F1000: a table that had grown since its base took five times as long to restore to a time

**Found by** an independent check. The new table began with one partition. Each split failed the step under way, so 120 MB were loaded two and a half times.

**Cause.** The size came from the base, or from a description that was renewed only with the table's settings.

**Fix.** Each round records the table's size. The size of the changes was no use, since a busy key's overwrites can be far more than its table. A restore to before a table shrank may still begin too small.

**Tests.** `TestARestoreIsSizedForWhatItsTableHasGrownToSinceItsBase`.
