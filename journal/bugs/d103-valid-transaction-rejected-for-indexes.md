# D103: a sound transaction of 3 MB was rejected for its table's indexes

**Found by** an independent tester of access and limits, in 0.3.

**How it showed.** 100 puts of 30 KB under one key were rejected as too large, on a table with five indexes that project them. Under different keys they committed.

**Cause.** The items of the deciding partition share a log entry, which holds a copy of each row for each such index. The bound on that entry was reported as a limit on the transaction.

**Fix.** The leader sends such a step back, and the router prepares the items one by one, each in an entry of its own. Only the items' own rows count toward [the rejection](d97-rejected-transaction-commits-later.md). It needs cluster level 4.
Deriving the copies as the entry is applied would have spared the locks, but changed the format of every write to an indexed table. That was not tried.

**Cost.** Such a transaction is evaluated twice, and takes locks. The tester's took 1.1 s.

**Tests.** `TestCopiesForIndexesGetNoTransactionRejected` and `TestItemsThatFitNoLogEntryTogetherArePreparedOneByOne`.
