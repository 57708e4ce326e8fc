# S30: a revoked secret deleted tables and made keys, once its ID had been used again

**Found by** an independent check. It revoked `OPS`, made a key of that ID with another secret, and cut one router off for 2 s. The old secret sent that router `DeleteTable` and `CreateAccessKey`, and both succeeded when the link returned.

**Cause.** A router checks rights against the key that it knows, and control checks only that the key still exists. It did that by the ID, which was sound while control drew every ID. Release 0.5 let callers choose one.

**Fix.** A call's origin carries the key's fingerprint, a hash of its ID and secret, and control admits only that. Nodes already checked splits so. A router of 0.5 sends none, so the hole closes with the last router's upgrade.

**The same mistake elsewhere**, from a search for every use of a key's ID:

- [S31](s31-a-key-made-again-has-no-limits.md) and [H1000](h1000-a-new-secret-is-rejected.md).
- A late try of `CreateAccessKey` was answered with whichever key had its ID by then, secret included.
- A late deposit of the escrow put its key in place of the current one of that ID, and that was then dropped as revoked.
- A call that had waited for its turn at a router asked only whether its ID still existed.

Turns, allowances and shares of memory still go by the ID. They are only about fairness, and forgotten within seconds.

**Tests.** `TestARevokedSecretIsNotTakenForTheNextKeyOfItsID` and `TestALateDepositReplacesNoKeyByAnotherOfItsID`.
