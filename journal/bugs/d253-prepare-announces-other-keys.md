# D253: `prepare` reported success, and had announced other keys

**Found by** an independent tester of the clients, at `82ef80ec`.

**How it showed.** A `--keys-file` that Windows had saved, with a byte order mark, as UTF-16 or as Windows-1252, had some or all of its keys misread. With a misspelt index, they were announced as the table's.

**Cause.** The file's bytes were taken for UTF-8 unchecked, and a missing index for none.

**Fix.** A byte order mark decides the encoding. A file that doesn't decode is rejected, and so is an index that the table lacks.

**Cost.** A key that really holds U+0000, U+FEFF or U+FFFD can't be listed in a file.

**Test.** `TestPrepareAnnouncesTheKeysThatWereMeantOrNone`, and `experiments/connectors/prepare_announces_other_keys.py` (at `539f7ade`).

## Arguments

An independent tester of this fix found that `--key` and `--prefix` in Latin-1 still announced another key. The parser of the command line replaces such bytes in every argument.
So every command now rejects an argument that isn't UTF-8, which costs nothing that worked. The test is `TestAnArgumentThatIsNotUTF8IsRejected`.
