# D1007: large answers were cut short

**Found by** an independent check. Of twelve clients that each read a 20 MB `BatchGetItem` steadily, four got a 200 whose body stopped. boto3 1.26 returned 9 of 64 such calls as successes with no items and no unprocessed keys.

**Cause.** Answers were counted once they were made, and past 256 MiB their connections were closed, however fast they read. The limit on connections did the same: it took a client that was reading an answer for one that had been silent.

**Fix.** An answer has [room](../room-for-answers.md) before it begins, or is shortened or refused, and keeps it for its 30 s. At the limit on connections, all others make way first.

**Tests.** `TestBatchesThatAreReadSlowlyAreWholeAndAccountForEveryKey`, `TestWithoutRoomAReadIsRefusedAndAWriteIsUnknown`, `TestAPageOfRecordsEndsWhereTheRoomDoesAndItsIteratorGoesOnFromThere` and `TestAResponseIsNotCutShortWhileIdleConnectionsCanMakeWay`.

Two tests had demanded the bug, as their proof that memory was bounded. The siege of unread responses now adds up the answers that were begun, against the same 256 MiB, and wants each one whole.
