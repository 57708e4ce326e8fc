# D1032: an import read only the first bytes of a linked file

**Found by** an independent check. It was `COMPLETED` with 2 rows of 1,000.

**Cause.** The listing gave the size of the symbolic link, and the node stopped at the listed size.

**Fix.** A node goes by the size of what it reads, and never by the listing. A link that leads to no file fails the import. [Reading an import](../reading-imports.md) has the rule.

**Test.** `TestALinkIsFoundAsItsFileOrIsAnError` and `TestAFileIsReadInOneVersionToItsEnd`.
