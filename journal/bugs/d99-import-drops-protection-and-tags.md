# D99: `import --from` drops deletion protection and tags if the target table exists

**Found by** an independent tester of the operator's tools, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise.

**Promise:** P97 and `docs/migration.md`: it "copies items, indexes, budgets, tags, deletion protection and time to live", refuses only a target that has items, and says what can't be carried over.

**Takes:** plain use. The target table exists and is empty, as after an application or Terraform has created it.

**Expected:** the target gets the source's deletion protection and tags, or the command prints its "will be copied WITHOUT" line.

**Got:** exit 0 and "Copied and verified 1 tables", with no warning. The target has `DeletionProtectionEnabled: false` and no tags. So a table that the operator believes to be protected can be deleted.

**Runs:** 3 of 3. The control, with no target table, passed (1 run).

**Cause:** only `Table.create` (`internal/cli/importer/table.go`) sends the protection and the tags, and `open` calls it only if the table is missing (`copy.go:163`). `finish` adds the global indexes and time to live to an existing table, but not these two. A comment says that such a table keeps its budgets on purpose; the manual doesn't say so.

**Fix.** The last step adds the source's protection, and those of its tags that the target lacks. A tag that the target has keeps its value, as its budgets do.

A tester found that the first fix failed for good on a tag that the target rejects: `heatsink:partitions`, or the 51st. Such a tag is now named, and the copy goes on (`TestACopyNamesATagThatItsTargetCannotTake`).

**Cost.** A few more calls at the end of a copy.

**Test.** `TestACopyIntoAnEmptyTableAddsTagsAndProtection` (`e2e/backup`).

**Since then** [an import makes its own table](../imports.md), which has replaced this fix. Its test is now `TestACopyLeavesAnEmptyTableThatItDidNotCreateAsItIs`.
