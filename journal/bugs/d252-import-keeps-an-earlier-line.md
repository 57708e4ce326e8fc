# D252: an import keeps a random one of a key's lines

**Found by** an independent tester of clients and connectors, at `82ef80ec`. It breaks P56.

**How it showed.** A file of 400 lines had 50 keys, as after corrections were appended. The import succeeded, and many keys were left with an earlier line's item. DynamoDB's own exports repeat no key.

**Cause.** Sixteen batches are written side by side, and nothing looked for repeats.

**Fix.** A key's last line wins. Files and their windows of 5,000 items were already written in order, so only an item that a later one of its window replaces is left out. Rejecting repeats would have taken memory for every key of the export.

A tester of this fix found that a copy of an earlier file was skipped as written, so that a file between the two won. Of equal files only the last is now loaded (`TestTheLastFileWinsThoughItIsACopyOfTheFirst`).

**Cost.** Each item's key is parsed. The count of imported items still counts every line.

**Test.** `TestAKeysLastLineWins`. The script is `experiments/connectors/import_keeps_an_earlier_line.py` (at `539f7ade`).
