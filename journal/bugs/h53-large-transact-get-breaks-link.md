# H53: a transaction on very large items made a message that no link carries

**Found by** independent testers of access and limits, and of transactions, in 0.3. Both forms took a high ceiling.

**How it showed.** 100 failed conditions that each returned a large item stopped their partition's writes. A `TransactGetItems` of 90 large items broke its router's link to the node, if another of its items was changing.

**Cause.** One step holds all the items of a partition, and only its changes were bounded. The first form made a log entry of 81 MB, and the second a reply of 73 MB. A link carries 64 MiB.

**Fix.** A step's failures return at most 32 MiB of items, which is more than a response has room for. A read whose first round has found over 16 MiB takes its locks one item at a time.
So does a retry that finds over 16 MiB of records in one partition, as it can after a merge. A tester of the first fix found that case by reading (`TestARetryWhoseRecordsFitNoReplyIsSentBack`).

**What remains.** A read's items could grow from under 16 MiB to over 64 between its rounds. That was only reasoned, and the next attempt would see their size.

**Cost.** A read of over 16 MiB takes a round for each item.

**Tests.** `TestACancellationsEntryIsBounded` and `TestItemsThatFitNoReplyTogetherAreReadOneByOne`.
