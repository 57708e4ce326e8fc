# D1481: a CSV of one column whose line ends differed was `COMPLETED` with rows run together

**Found by** an independent check.

**Cause.** Unless the first line ends in a carriage return, one is taken for text. Only the count of fields showed that it had ended a line, and with one column that never differs.

**Fix.** In a file of one column, a carriage return outside quotes fails the import, since it could be either.

**Test.** `TestEachRowIsReadOrCountedOrTheFileFails`.
