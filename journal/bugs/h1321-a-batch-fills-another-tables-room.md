# H1321: a batch of two tables took the room of the first

**Found by** an independent check of the fix of [H1001](h1001-slow-readers-stop-every-page.md). Sixteen clients slowly read large batches of one table, each of which also named one absent key of another. All 30 `Scan`s of that other table got a 503.

**Cause.** A batch's whole answer was counted against the first table that it named.

**Fix.** It reserves in the table of which it names the most keys. Once it has been read, it takes the [room](../room-for-answers.md) of the table that gave the most bytes.

**What is left** (reasoned). An answer is still one table's, though others may have given part of it. `TransactGetItems`, whose items are at most 4 MiB, is counted against no table.

**Test.** `TestABatchOfTwoTablesTakesTheRoomOfTheOneThatFillsIt`.
