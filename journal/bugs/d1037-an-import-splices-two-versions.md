# D1037: an import spliced two versions of an object

**Found by** an independent check. The object was replaced meanwhile. The table had rows of both, and one item that was in neither.

**Cause.** A node fetches 8 MiB at a time, and nothing tied those parts together.

**Fix.** Each part comes with its version, and the import fails if that changes. [Reading an import](../reading-imports.md) has the rule.

**Test.** `TestAFileIsReadInOneVersionToItsEnd` and `TestASourceFindsByPrefixAndTellsVersionsApart`.
