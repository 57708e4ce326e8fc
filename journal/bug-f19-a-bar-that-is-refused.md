# F19: a throttled batch gets a 500, because its bars are refused

Found by a tester. It is partly open.

**How it showed.** With no fault, boto3's `batch_writer`s died of 500s: 3 of 11, with items of 30 KB on a budget of 300.

**Cause.** A batch may call an item unprocessed only once its leader has [barred every earlier attempt](bug-d19-a-batch-that-is-delivered-twice.md). A retry's repeats of a refused item waited for tokens until no time was left for that.
Or they made the item's key hot, and the router turned its bar away with the other hot requests.

**Fix.** Repeats stop once half of the call's time has gone, and a retry's refused bar is sent again as its item was (`TestARetryOfABatchIsNotUnknownForWantOfABar`). In one run of the tester's four loads, 2 of about 430 calls then got a 500, and no loader died of one.

**Wrong guess.** We first gave the repeats an earlier deadline. On real processes they were then unknown themselves.

**Cost.** A retry whose first try has waited 2 s no longer insists, and so is unknown if an earlier attempt wrote an item that is now refused.

**What is open.** A first attempt's bar can still be refused, if its key is hot, and so can a retry's after ten tries. Treating bars as ordinary requests would let a hot key's batches fill a leader's log,
and insisting on a first attempt would keep every such batch waiting (both reasoned). `TestABatchWithAHotKeyIsNotUnknownThoughItsBarIsTurnedAway` is marked as expected to fail.

Another tester showed a worse case. Once an attempt has written a large item and its answer is lost, every retry must replay that item, which is throttled like any write. Its bar then finds a result, and the call is unknown again.
With items of 140 to 390 KB, a client used up all ten attempts in 9 of 12 runs (`TestARetryOfABatchEndsThoughAnItemThatItHasWrittenIsRefused`, expected to fail).
The item could count as written if the probe carried the write's digest, and its leader compared that. This was not tried.
