# D1034: a gzipped CSV file, imported without `GZIP`, gave an empty table

**Found by** an independent check. The import was `COMPLETED` for 19 of 40 small files.

**Cause.** Any bytes passed for a header, and a file with only a header has no errors.

**Fix.** A header must be text, and name the table's keys. [Reading an import](../reading-imports.md) has the rule.

**Test.** `TestEachRowIsReadOrCountedOrTheFileFails`.
