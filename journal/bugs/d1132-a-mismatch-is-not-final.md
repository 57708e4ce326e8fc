# D1132: a transaction that got a mismatch could commit later

**Found by** an independent check, on real processes, in 3 runs of 3. Random loads with two transactions under one token met it too.

**How it showed.** Transaction A claimed a token, and was refused with a 503. B, on the same item and under the same token, got `IdempotentParameterMismatchException`. The key became hot, or was announced. B was sent again and committed, and A's retry then got the mismatch. They never both committed.

**Cause.** Only the [claim](k21-token-on-other-items-runs-again.md) knew of A, and `claim.begin` skips the claim for a hot key, or a table that is short of tokens. The mismatch was answered after a denial, which stops B's earlier attempts but not its later ones.

**Fix.** From level 6, the router has one of B's items log a bar that names B's digest, and answers only then. Every search for the ID's result reads that record already, and takes it for a mismatch. A has another digest, and is served. The bar waits for any lock under the token, and finds any result, so it also replaces the inquiries about earlier attempts.

A bar holds 16 digests. Once it is full it is a mismatch for all, A included, which is still true and final.

| option that lost (only reasoned) | why |
|---|---|
| An ordinary bar, or the mismatch as B's result | Both are filed under the token, and would stop A |
| A record under an ID made of the token and the digest | Every item of every transaction would take a second search |
| The bar names the owner's digest | Tables can have different owners, and a claim can expire and get another |
| Never skip the claim | A hot key's load would fall on the token's partition |

**Cost.** One log entry for each such mismatch, in place of a denial at each item. No budget pays for it, so it shares a leader's 256 unpaid bars a second, and beyond that the answer is a 503. Other transactions do no more than before.

**Tests.** `TestATransactionThatGotAMismatchNeverCommits`, `TestABarredDigestIsAMismatchAndSparesTheTokensOwner`.
