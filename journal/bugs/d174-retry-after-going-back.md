# D174: after going back to 0.3, a transaction's retry was rejected as a mismatch

**Found by** an independent tester of operators' tools, before level 4 was released.

**How it showed.** A set of backups was made at level 4, and restored into a cluster of 0.3. All of 30 retries got `IdempotentParameterMismatchException`, though 15 had committed.

**Cause.** [The fix of D96](d96-rejected-after-an-effect.md) recorded transactions under a new digest. Backups carry the records as they are, and 0.3 compared that digest with its own.

**Fix.** A record keeps 0.3's digest in its usual place. The new one follows the result, as a field that 0.3 skips. Making 0.3 refuse such backups was simpler, but would have closed the only way back for every table that takes transactions.

The first try still failed for about 2 retries in 30, because a leader didn't pass the router's flag on to the other items of a decision.

**Cost.** Ten more bytes in each record of a transaction, and up to 16 more of a combined log entry, which the ceiling counts.

**Test.** `TestATransactionsRecordIsKnownByEitherDigestAndToRelease03`.
