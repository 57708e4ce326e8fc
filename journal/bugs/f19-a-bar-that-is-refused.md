# F19: a throttled batch gets a 500, because its bars are refused

Found by a tester.

**How it showed.** With no fault, boto3's `batch_writer`s died of 500s: 3 of 11, with items of 30 KB on a budget of 300.

**Cause.** A batch may call an item unprocessed only once its leader has [barred every earlier attempt](d19-a-batch-that-is-delivered-twice.md). A retry's repeats of a refused item waited for tokens until no time was left for that.
Or they made the item's key hot, and the router turned its bar away with the other hot requests.

**Fix.** Repeats stop once half of the call's time has gone, and a retry's refused bar is sent again as its item was (`TestARetryOfABatchIsNotUnknownForWantOfABar`). In one run of the tester's four loads, 2 of about 430 calls then got a 500, and no loader died of one.

**Wrong guess.** We first gave the repeats an earlier deadline. On real processes they were then unknown themselves.

## Two more cases

**A first attempt's bar was refused**, if its key was hot. Only a retry sent its bars again, since we feared to keep every such batch waiting. But the 500 only made the SDK send the whole batch again, and that retry waited.
Now any attempt sends a refused bar up to ten times more, 100 ms apart. Treating bars as ordinary requests would let a hot key's batches fill a leader's log (reasoned), so they still yield as their keys do.

**An item that was already written was refused.** Another tester showed this. Once an attempt has written a large item and its answer is lost, every retry must replay that item, which is throttled like any write.
Its bar then found a result, and the call was unknown again. With items of 140 to 390 KB, a client used up all ten attempts in 9 of 12 runs.

The bar now carries the digest of its write, which the ID's record has too. If they are the same and the write succeeded, the leader answers `WRITTEN`, and the item counts as processed. Any other result leaves the call unknown.
Such a bar writes no item, so it can't make one apply twice. Two things needed care:

- A success that returns nothing is an empty message, and an empty answer to a bar means "never written". So `WRITTEN` is a status of its own.
- The replay of a very late retry is [recorded again under its own date](d10-a-late-copy-of-a-write.md), or a copy of it could apply once the first record has gone. A bar that answers for a replay does the same.

These are boto3's batches through two routers, on a write budget of 300, with one run of 40 s for each cell. In the last three rows each batch has two large items and six small ones, and a first attempt's success is thrown away.

| clients, items | answers that were 500s, before | now |
|---|---|---|
| 11, 3 KB, on three keys | 67 of 1,027 | 0 of 1,112 |
| 4, 140 KB, on three keys | 41 of 102, and 3 calls used up their attempts | 0 of 222 |
| 6, 200 KB | 18 of 88 | 0 of 94 |
| 3, 390 KB | 12 of 44 | 0 of 42 |

A `Scan` then found every item that had been called processed, and none that had been called unprocessed.

**Cost.** A request has one new field, and a result one new status. A batch whose bar is refused waits up to a second more, where it got a 500 at once.

A batch is still unknown if a leader [can't be asked](../../docs/reference.md#batches) for that second, as in an outage or on a full link, since no other answer is known to be true.
A retry whose items are *all* refused is refused, and asks for no bars: only an item that was admitted pays for them.

**Tests.** `TestABatchWithAHotKeyIsNotUnknownThoughItsBarIsTurnedAway`, `TestARetryOfABatchEndsThoughAnItemThatItHasWrittenIsRefused`, `TestARefusedItemCountsAsWrittenOnlyIfItsIDWroteTheSame`,
`TestABarSaysWrittenOnlyOfTheSameWriteThatSucceeded` and `TestACopyOfALateRetryNeverAppliesThoughOnlyItsBarArrived`. Four older tests expected a 500 for a written item that is refused, and now expect it to be processed.
