# D128: a transaction on two active tables was told that one didn't exist

**Found by** an independent tester of clients, in 0.3.

**How it showed.** Two tables were deleted and made again while a router was cut from control. As the cut ended, 36 transactions of 36 got `ResourceNotFoundException`.

**Cause.** A call began again once when nodes said that its table was deleted. A transaction learns of one such table at a time, and the second was taken for missing.

**Fix.** A call begins again for each deleted table that it meets. It came with [D96's](d96-rejected-after-an-effect.md).

**Cost.** Such a call begins again once for each deleted table.

**Test.** `TestATransactionFindsTheSuccessorsOfAllItsTables`.
