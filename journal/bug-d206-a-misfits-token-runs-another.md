# D206: a misfit transaction's token ran another that shared an item

**Found by** an independent tester of [the fix of H88](bug-h88-reused-token-with-a-misfit-is-unknown.md), which caused it.

**Cause.** Only four items of each table recorded the cancellation, and the second transaction had the fifth.

**Fix.** All of them record it again. Beyond the four, a leader leaves out what passes its ceiling in a second, and refuses nothing for that.

**Test.** `TestAWideTransactionIsRuledOutByAFewOfItsItems`.
