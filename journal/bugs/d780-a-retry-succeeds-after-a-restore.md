# D780: after a restore to a time, the retry of a write that had changed nothing took effect

**Found by** an independent tester, with `e2e/scripts/recovery/retries_across_a_restore.py`.

Request IDs reached a restored table in the rows of its history, and only a change had a row. So the table lacked the records of failed conditions, cancelled transactions, and puts and deletes that left an item as it was. A backup has all of those.

Sent again under its token, a cancelled transaction then committed, though every retry is promised the first outcome. The retry of a needless put of 1 undid a later write of 7.

## The fix

While a table has recovery on, a command that stores a record files a row, whether or not it changes its item. Without a change the row has no key and no item. A fold takes it for the deletion of an item that can't exist, and thinning joins those of a hash and a second, so neither needed a change.

Such rows lie in an era of their own. That makes one home's runs interleave in time, so shipping now reads them side by side.

| option | why not |
|---|---|
| In the stream's era, for its readers to skip | A flood of failed conditions would give them empty pages. And trimming would tell a reader at its last record that a later one is gone. |
| An ordinary row, with the item as it is | The log would carry the whole item for each failed condition. |
| Ship the records' own volumes | They are in the order of hashes, so each round would read all of the last half hour. |

It costs a row of about 100 bytes for each such write, or for each entry of combined ones.

**Tests.** The script runs as `TestNoRetryTakesEffectAgainAfterARestoreToATime`. `TestWritesThatChangeNothingShipTheirIDsUnseenByStreams` ships such rows among others, in small batches.
