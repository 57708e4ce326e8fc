# D95: a cancellation was recorded only at the items that failed

**Found by** three independent testers of 0.3: of transactions, of clients, and of the promises.

**How it showed.** With no fault, or one lost answer:

- A retry mixed the first attempt's failures with fresh ones, and returned items that had never existed together.
- A throttled retry named one failed condition of 22, and said `None` for the rest.
- The token committed another transaction on an item that had passed. The first one's retry was then a mismatch.

**Cause.** The record of a failure was designed only to stop a later commit, for which one item is enough. Nothing recorded the transaction's outcome.
The simulation missed it because its checker had been written to allow it: it compared a retry's outcome, and not its reasons.

**Fix.** [The anchor decides a cancellation, and every item records all its reasons](../cancellations.md). It needs cluster level 4, so the bug stayed open below that until [4 became the oldest level](../oldest-level.md). A retry that meets a failure which was recorded at level 3 is now answered as unknown.

**A wrong turn.** The first version took the new records for those of level 3. All six scripts passed, since the path for old records also asks every item. A test of the partition's own answer showed it.

**Tests.** `internal/lab/sim/cancellations_test.go` fails each item of three layouts in turn, with a router's death and a throttled retry. Every seed with transactions now compares the reasons of all attempts.
