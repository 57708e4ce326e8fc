# D102: after a restore under the same name, retries get a 503 for ten minutes in place of their results

**Found by** an independent tester of the operator's tools, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise. Nothing applies twice unless the client gives up and takes a new ID.

**Promise:** `docs/reference.md`: a write that is sent again under its ID "gets the first result". `journal/backups.md`: "a restored table knows the request IDs of the backup's last 26 to 52 minutes, and refuses late copies of *other* writes". `docs/backups.md` and the changelog admit refused retries only for backups of 0.2. See P93.

**Takes:** plain use, all on 0.3. Write under an ID, back up, delete the table, restore it under its name in the same cluster, and retry the write with a fresh signature.

**Expected:** the first result, which the restored table has on record.

**Got:** 503, "The write may be a late copy … or a retry of one that this table was restored with", on every attempt. In the one long run (`WAIT=900`) that lasted 600 s, which is all the time for which an ID is promised. New IDs are served.

**Runs:** 3 of 3. The control, which restores into a new cluster, gave the first result at once (1 run).

**Cause:** `barredIn` (`internal/control/controller/earlier_writes.go:160-161`) extends the bar on the deleted table's listed writes by `RetrySpanMs` for every restored table. Its comment gives 0.2's backups as the reason, but it doesn't test for one. The router refuses (`internal/router/dynamo/origin.go:41`) before the partition can look up the record.

**Fix.** Only a table that was restored without request IDs refuses those retries: one from release 0.2, or from a backup of another name. In any other, a retry gets its first result if the backup holds the write, and is a new write if not. Copies that were signed before the deletion are still refused.

Testing only for 0.2 would have been wrong. A table can be restored under a second name, backed up, and restored under the first again, and then has the effects without the IDs. A backup of that table lacks them too, so a table that is restored from it inherits the longer bar. A first try kept that bar at the deletion, and a test showed that an empty successor then refused retries too.

**Cost.** None that we know of.

**Test.** `TestOnlyATableThatWasRestoredWithoutRequestIDsRefusesRetries` (`internal/control/controller`).

**Since then.** [Request IDs now travel with their items](../restored-tables.md), which replaced that rule and its tests.
