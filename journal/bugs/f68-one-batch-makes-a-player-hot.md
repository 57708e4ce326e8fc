# F68: in a surge, one batch for many items of one key makes that key hot

**Found by** an independent tester of hot keys, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise. **Promises:** P88 (a key that comes once a minute is never refused, however hot others are) and P30.

**It takes** plain use. A table has a read budget of 400, and five hot keys ask for 800 a second. Every 2 s a player who has never been seen loads an inventory: one `BatchGetItem` for 60 items under its own partition key. Players ask for 30 units a second in all.

**Expected:** only the hot keys are refused.

**Got:** every player has 17 to 29 of its 60 items returned as unprocessed. Announcing the hot keys (`--announce`) changes nothing, which breaks P64 too. It showed in 3 runs of 3, and in 4 of 4 earlier ones with batches of 50, at a budget and at a ceiling. 2ebfe65 does the same. Batches of 25 writes, and transactions of 45 items of one key, were never refused.

**Control:** the same batches on 60 different keys, beside the same hot keys, lose nothing (2 runs). With no hot keys at all (`--calm`), one batch of ten still lost 33 items, on a table at 8% of its budget.

**Cause**, by reading: each item of a batch reaches the leader as a request of its own. `internal/fairness/heat/visits.go`, in `add`, counts requests after the sixteenth of a burst as further visits, so one call convicts its key, and a hot key may not wait (`admission/waiting.go`, `mayWait`). Transactions avoid this by marking later items as `follows` (`internal/router/routing/transaction.go:101`). Batches have no such mark.

**Fix.** A router tells each read how many items its batch has under that key. The leader counts them as eight requests in all, and adds a visit at the 25th item and the 50th. So a large batch waits behind players who ask for little, and about 400 items in a row make a key hot. Their units count in full.
At first a batch's size was no evidence at all. A tester saw that a key which sent one every second would then never be hot. The transactions' mark would have put it behind every suspect, where a crowd of slow keys would starve it (reasoned).

On real processes no item was refused, with or without `--announce` or `--calm`.

**Tests.** `TestOneBatchMakesNoPlayerHot` and `TestABatchCountsAsOneCall`.

**Cost** (reasoned). A key that floods in batches is found hot at about its fourth, not its first. Nodes of 0.3 still count one for each item. So did a router's notices of waiting requests, which was [F140](f140-a-batch-that-waits-at-its-router.md).

## What is open

Three `BatchWriteItem`s in a row, of 25 items of one key each, still make it hot. A write's count of its batch serves its bars, and covers all keys, so this needs a field of its own. `TestThreeBatchesOfWritesMakeNoPlayerHot` is marked as expected to fail.

**The fix also made one case worse**, as an independent tester of it found. Fifteen keys were each read in a batch of 100 every 1.5 s, on a budget of 400. No returning player was refused, but some waited 1.1 and 2.1 s in two runs, and the hot keys' calls 3 s. Before the fix, none waited over about 0.1 s. A flood's first batches look like a player's, and so may wait (by reading). That was [F136](f136-a-flood-of-batches.md), which is fixed.
