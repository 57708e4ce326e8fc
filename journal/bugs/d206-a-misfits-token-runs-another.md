# D206: a cancelled transaction's token runs another on one of its items

**Found by** an independent tester of refusals, at `c780d16c`. The fix of H88 brought it back: `27c4f313` passes, and 0.3 fails.

**How it showed.** A transaction was cancelled for a key that didn't fit. Another with its token and its fifth item was committed, though the documents promise a mismatch (P82).

**Cause**, from reading. Only the first `sampledItems` of each table record that cancellation. H88's page counts that as a cost, but K21 covers only transactions that share no item.

**Script.** `experiments/refusals/misfits_token_runs_another.py` (at `539f7ade`). It showed in 2 runs of 2, and not in its control.

**Fix.** All of them record it again. Beyond the four, a leader takes only its ceiling of such records in a second.
At first it left out the rest and still answered *done*, so a flood brought the bug back. It now refuses them, and the router asks again for as long as the call may last.

**Cost.** Such a flood is slowed to the ceiling, and gets a 503 in place of its cancellation after about 4 s. So does one such transaction while its partition's disks are full.

**Tests.** `TestAWideTransactionIsRuledOutByAFewOfItsItems` and `TestARecordThatALeaderCannotSpareTheWorkForIsRefused`. In `experiments/refusals/flood_of_misfits.py` (at `539f7ade`), 5 tokens of 6 ran a second transaction before, and none does now.
