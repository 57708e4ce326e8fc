# D20: an import that had ended overwrote the application's writes

Found by a tester.

**How it showed.** A router was paused during `heatsink import`. The operator stopped the import and ran it again through another router, as the documents say. It succeeded, and the application wrote to every item.
When the router woke it served the batches in its sockets, and put the export's old items over 46 to 145 of 600 acknowledged writes, in three runs of three.

**Cause.** The importer held that putting an item twice is putting it once, and drew a new request ID for each call. That is false if a write comes between. By reasoning, one run alone had the same hole once a call had used up its ten attempts.

**Fix.** A batch's ID is made of a random prefix, its file's checksum and its first line. The prefix is synced to the checkpoint before the first write, and every run cuts the same batches, so a late copy is a replay.
Deleting the checkpoint gives a new prefix, since it asks for the items to be written anew. So it gives up this protection, for the 15 minutes in which the earlier run's signatures are good.

A new ID for each batch's unprocessed items was rejected: a later run may write the item under the first ID while an earlier one's second is still on its way.

**Cost.** An unprocessed item is refused under the same ID for the rest of that second. 30,000 items at a budget of 2,000 took 17.7 s against 16.8, and 400 at a budget of 20 took 21.7 s against 20.7 (one run each, on a busy machine).

**Test.** `TestEveryAttemptAtAnItemHasOneIDUntilTheCheckpointIsDeleted`. The paused router's case was run again, and none of 600 writes was undone.

**Since then** [an import makes its own table](../imports.md), which has replaced this fix. Its test is now `TestEveryRunSendsTheSameBatchesUnderTheSameIDs`.
