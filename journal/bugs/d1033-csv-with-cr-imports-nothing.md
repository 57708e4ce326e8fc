# D1033: a CSV file whose lines end in CR imported no row

**Found by** an independent check. The import was `COMPLETED`. With CR CR LF, the last column kept a CR in its name and values.

**Cause.** Package `csv` ends lines only at LF, so the whole file was the header.

**Fix.** A file's first line end says whether a CR alone ends a line. [Reading an import](../reading-imports.md) has the rule.

**Test.** `TestEachRowIsReadOrCountedOrTheFileFails`.
