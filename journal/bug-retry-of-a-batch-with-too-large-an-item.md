# The retry of a batch with too large an item never ended

Suspected by a tester, and shown by the author of another fix.

**How it showed.** An SDK's second and third attempts at a batch, with one small item and one of 300 KB on a write budget of 5, each got a 500 that told it to try again. So would every later one. It never learnt that the item was too large.

**Cause.** A retry that is partly refused is called unknown, since the earlier attempt may have written the refused items, and a later one will find out. But an item that is too large for the budget is refused every time.

**Fix.** If those are its only refused items, the retry does as a first attempt does: their leaders look for a result under the ID, and bar any earlier attempt. The items are then listed as unprocessed, and sending them alone brings the message.
The router also no longer sends such an item ten times more.

**Cost.** One entry in the log for each such item. If an earlier attempt did write it, under a larger budget, and the leader refuses the repeat, the call stays unknown, as it must.

**Test.** `TestARetryOfABatchLeavesAnItemThatIsTooLargeUnprocessed`. On real processes both attempts now list the item.
