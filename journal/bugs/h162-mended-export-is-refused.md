# H162: a blank line stops an import, and the mended file is refused

**Found by** an independent tester of clients and connectors, at `82ef80ec`. It breaks P56.

**How it showed.** An import stopped at a blank last line. The mended file has another digest, so it was refused until the first import had been stopped for 15 minutes, though that had sent nothing.

**Cause.** Blank lines were parsed as items, and the checkpoint and the tag were written before any line was read.

**Fix.** Blank lines are skipped, and a new import parses every line before it records or sends anything.

**Cost.** The export is decompressed and parsed twice. An item that only the table rejects is still found midway, and its mended file must still wait.

**Test.** `TestAFileWithABadLineMakesNoTableAndCanBeMended`. The script is `experiments/connectors/mended_export_is_refused.py` (at `539f7ade`).
