# D1132: a transaction that got a mismatch can commit later

**Open.** No fix has been tried.

**Found by** an independent check, on real processes, in 3 runs of 3. Random loads with two transactions under one token met it too.

**How it shows.** Transaction A claims a token, and is refused with a 503. B, on the same item and under the same token, gets `IdempotentParameterMismatchException`. The key becomes hot, or is announced. B is sent again and commits, and A's retry then gets the mismatch. They never both commit.

**Cause.** Only the [claim](k21-token-on-other-items-runs-again.md) knows of A, and `claim.begin` skips the claim for a hot key, or a table that is short of tokens. `decideIfClaimed` answers the mismatch after a denial, which stops B's earlier attempts but not its later ones.

**A fix to try.** Record the mismatch at B's items, in a way that doesn't stop A. An ordinary bar won't do, since it is filed under the token that both share.

**Test.** `TestATransactionThatGotAMismatchNeverCommits`, marked as expected to fail. It sends A's claim by itself.
