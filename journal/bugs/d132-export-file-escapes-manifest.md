# D132: an import doesn't check a file that has the name of a listed one, in another folder

**Found by** an independent tester of the operator's tools, at `abcc0f6f`.

**How it showed.** `copy/a.json.gz` beside `data/a.json.gz` was imported without a check, and the command succeeded.

**Cause**, from reading. `Export.check` knows files by their base names.

**Fix.** An export with a manifest is refused if two of its files have the same name.

**Cost.** Such an export must be tidied before it is imported.

**Test.** The case "the name of another file" in `internal/cli/importer/importer_test.go`.
