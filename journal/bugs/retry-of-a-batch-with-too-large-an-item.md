# The retry of a batch with too large an item never ended

Suspected by a tester, and shown by the author of another fix.

**How it showed.** An SDK's second and third attempts at a batch, with one small item and one of 300 KB on a write budget of 5, each got a 500 that told it to try again. So would every later one. It never learnt that the item was too large.

**Cause.** A retry that is partly refused is called unknown, since the earlier attempt may have written the refused items, and a later one will find out. But an item that is too large for the budget is refused every time.

**Fix.** If those are its only refused items, the retry does as a first attempt does: their leaders look for a result under the ID, and bar any earlier attempt. The items are then listed as unprocessed, and sending them alone brings the message.
The router also no longer sends such an item ten times more.

**Cost.** One entry in the log for each such item. If an earlier attempt did write it, under a larger budget, and the leader refuses the repeat, the call stays unknown, as it must.

**Test.** `TestARetryOfABatchLeavesAnItemThatIsTooLargeUnprocessed`. On real processes both attempts now list the item.

## Any throttled retry

Another tester then showed the wider case. Four of boto3's `batch_writer`s loaded a table of 200 units, with three attempts for each call, and 5 of 12 died of a 500 with no fault. A first attempt was refused whole, and each later one that was partly served was unknown.

Since [D19's fix](d19-a-batch-that-is-delivered-twice.md) a first attempt has the same doubt, and settles it with bars. Now every attempt does, which also removes the exception above. The cost is those bars.
The test is `TestARetryOfABatchLeavesUnprocessedWhatNoAttemptHasWritten`.

**That made a wrong answer possible**, which a third tester showed with the SDK for Go. It sets its clock by a load balancer's `Date`, so its retry was dated before its first attempt. That passed the bar, and overwrote a later write, five times in five.
An SDK's bar now covers every date, so its unprocessed items must go under a new ID, as every SDK sends them (`TestAnSDKsRetryBarsAnAttemptThatIsDatedAfterIt`).
That has a cost, which a fourth tester showed. A program that gives boto3 its own ID, and sends unprocessed items under it again, is refused until the ID is forgotten if boto3 had retried by itself. The reference now says to take a new one.

[The bars themselves can be refused.](f19-a-bar-that-is-refused.md)
