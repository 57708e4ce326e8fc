# D1036: items that shared a line were all dropped, and counted as one

**Found by** an independent check. The table had 1 item of 1,000, and the import had one error.

**Cause.** Files were cut at line feeds, and each line had to be one value.

**Fix.** Files of JSON and Ion are cut where a value closes. [Reading an import](../reading-imports.md) has the rule.

**Test.** `TestEachItemIsReadOrCountedOrTheFileFails` and `TestItemsThatShareALineMayBeLongerThanOneRecord`.
