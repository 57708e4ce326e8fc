# D1035: one open quote dropped every later row

**Found by** an independent check. The table had 5 rows of 1,000, and the message said that it had all but one.

**Cause.** The quote swallowed the rest of the file, which counted as one bad record.

**Fix.** A broken record of several lines fails the import, and names its first line. [Reading an import](../reading-imports.md) has the rule.

**Test.** `TestEachRowIsReadOrCountedOrTheFileFails`.
