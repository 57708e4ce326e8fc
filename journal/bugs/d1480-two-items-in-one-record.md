# D1480: an import was `COMPLETED` without the first item of a record that had two

**Found by** an independent check, with `{"Item":{...},"Item":{...}}`.

**Cause.** Package `json` keeps the last value of a repeated key, in whichever case it is written.

**Fix.** The line's parser refuses a second value, and the import fails at that line. `heatsink import` shares the parser. Ion's already failed.

**Test.** `TestEachItemIsReadOrCountedOrTheFileFails`.
