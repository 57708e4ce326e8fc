# H64: `restore-all` retries a permanent rejection without end

**Found by** an independent tester of the operator's tools, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** hang.

**Promise:** P71. `docs/backups.md`: a new cluster with the same `--backups` "needs nothing else from the old one", and `heatsink status` shows what holds up a restore.

**Takes:** recovery into a cluster with a lower `--ceiling`, and a table whose budgets then need over 10,000 partitions. Here the old cluster has 10,000, as in `deploy/`, the new one has the default of 500, and the table has 2.6 million units in all.

**Expected:** the command fails for that table with control's message, which says to raise `--ceiling`. At the latest it should give up after its own ten minutes of patience.

**Got:** it printed only "1 of 2 tables" until it was stopped, after 680 s in the longest run (`WAIT=680`). `status --check` passes. Only a `RestoreTableFromBackup` by hand shows the reason.

**Runs:** 3 of 3. The control, with the same ceiling, passed (1 run).

**Cause:** `RestoreAll.start` (`internal/cli/terminal/restore_all.go:134`) takes every `LimitExceededException` for "this key's share of jobs is in use". It loops with no deadline, and notes an empty problem. `Policy.check` (`internal/control/controller/settings.go:107`) uses the same code for a rejection that never passes. No job exists, so `status` has nothing to show.

**Also, by reading:** each such table keeps one of the eight `starting` places, so eight of them stop every later table's restore.

**Fix.** DynamoDB has one error for both kinds of limit, but control's message says "; wait" for each that passes. That is now a shared constant, and the command fails a table at once at any other limit, with control's message.

**Cost.** None.

**Test.** `TestRestoreAllEndsAtALimit`.
