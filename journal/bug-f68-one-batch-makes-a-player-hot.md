# F68: in a surge, one batch for many items of one key makes that key hot

**Found by** an independent tester of hot keys, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise. **Promises:** P88 (a key that comes once a minute is never refused, however hot others are) and P30.

**It takes** plain use. A table has a read budget of 400, and five hot keys ask for 800 a second. Every 2 s a player who has never been seen loads an inventory: one `BatchGetItem` for 60 items under its own partition key. Players ask for 30 units a second in all.

**Expected:** only the hot keys are refused.

**Got:** every player has 17 to 29 of its 60 items returned as unprocessed. Announcing the hot keys (`--announce`) changes nothing, which breaks P64 too. It showed in 3 runs of 3, and in 4 of 4 earlier ones with batches of 50, at a budget and at a ceiling. 2ebfe65 does the same. Batches of 25 writes, and transactions of 45 items of one key, were never refused.

**Control:** the same batches on 60 different keys, beside the same hot keys, lose nothing (2 runs). With no hot keys at all (`--calm`), one batch of ten still lost 33 items, on a table at 8% of its budget.

**Cause**, by reading: each item of a batch reaches the leader as a request of its own. `internal/fairness/heat/visits.go`, in `add`, counts requests after the sixteenth of a burst as further visits, so one call convicts its key, and a hot key may not wait (`admission/waiting.go`, `mayWait`). Transactions avoid this by marking later items as `follows` (`internal/router/routing/transaction.go:101`). Batches have no such mark.

**Fix.** A router tells each read how many items its batch has under that key. The leader counts them as eight requests in all, so 200 items are one visit, and about 500 in a row make a key hot. Their units count in full.
A batch of over 16 ranks with the mild keys at first, so it waits behind players who ask for little. The transactions' mark would have put it behind every suspect, where a crowd of slow keys would starve it (reasoned).

On real processes no item was refused, with or without `--announce` or `--calm`.

**Tests.** `TestOneBatchMakesNoPlayerHot` and `TestABatchCountsAsOneCall`.

**Cost** (reasoned). A key that floods in batches is found hot at about its fifth, not its first. While links are full, a router's notices of waiting requests still count one for each item, and so do nodes of 0.3.
