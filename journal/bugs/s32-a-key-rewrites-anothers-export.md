# S32: a limited key could rewrite the items of another table's export

**Found by** an independent check. A guest exported its own table with a prefix inside another export's `data/`. The import of that export was `COMPLETED`, with the guest's items.

**Cause.** A prefix could lead anywhere in a place, and a file was checked only against the manifest directly above its own `data/`.

**Fix.** Both. An export's prefix may not lead into a folder named `AWSDynamoDB`. And every file that an import finds in an export's folder, however deep, must be in its manifest, which also covers an export that was copied elsewhere, and a prefix that names only some of its files.

**What stays.** Nothing ties a prefix to a key, so an import of `nightly/` takes every export that anybody has put there. The manual says so.

**Tests.** `TestAnImportTakesFromAnExportsFolderOnlyWhatItsManifestLists` and `TestAnExportHoldsItsTimeAndStaysInItsPlace`.
