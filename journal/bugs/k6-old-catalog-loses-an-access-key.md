# K6: an old catalog loses later access keys, drains and unfinished backups

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** lost data.

**Promise:** P41 at its strongest: control forgets no key that it acknowledged. Here all three folders are old, where P41 names one.

**What it takes:** `CreateAccessKey`, and then control's folders go back to a copy, and a router restarts.

**Expected:** the key still works, as tables do.

**Got:** `UnrecognizedClientException`.

**Runs:** 3 of 3. The control, in which control keeps its folders, passed 2 of 2.

**Cause:** nodes keep tables and revocations for control (`internal/node/admin.go:118`), but no keys.

**Fix.** Access keys, drains, lost nodes and unfinished backups and sets are kept in [escrow](../escrow.md), encrypted with a key that no node has (level 4). A backup that is taken back starts over.

**Cost.** `CreateAccessKey` and `drain` get a 500 if control reaches too few keepers.

**Tests.** `TestAnOldCatalogGetsBackKeysDrainsAndLostNodes`, `TestAnOldCatalogReportsTheBackupsThatItHasMissedAsFailed`, `TestANodeCanNeitherReadNorForgeTheEscrow`, and on real processes `TestAnOldCatalogLosesNoAccessKey`.

**Since then.** [Only the founding that began a set writes under its ID](../backup-writers.md), or a backup. An old catalog still learns of those that it has missed, but reports them as failed.
