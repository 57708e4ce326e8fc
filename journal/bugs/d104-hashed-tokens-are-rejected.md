# D104: one hashed token in 64 was rejected for good

**Found by** an independent tester of clients, in 0.3.

**How it showed.** A program wrote the MD5 of its order's name as a UUID, for a token. 12 of 640 were rejected as UUIDv7s of the future, at every try.

**Cause.** Six bits made an ID a UUIDv7, whatever its date.

**Fix.** The router takes an ID for an ordinary one if its date is before 2020, or over a year after the signature's. It says so in the flag that the Java SDK's IDs already had, so nodes of 0.3 need no change.

**What remains.** A hash whose date falls in those eight years or so, of 8,900, can't be told from a UUIDv7 that may have been forgotten. By arithmetic that is one in 70,000. A hash without hyphens, or a proper UUIDv3 or v5, is never affected.

No fix can tell the two apart, since every such hash is also a valid UUIDv7, and the interface says that one of those is rejected if it is dated ahead or may have been forgotten.
A partition could spare the dates before its own first UUIDv7, which is not built.

**Test.** `TestAHashThatLooksLikeAUUIDv7IsAnOrdinaryID`, in `internal/router/dynamo`.

**An attempt.** We took any ID that is dated over a day ahead for an ordinary one. The marked test then passed, and `TestAHashThatLooksLikeAUUIDv7IsAnOrdinaryID` failed, since a true UUIDv7 of the future was accepted, and so would not be safe for ever. It was undone.

## How it ended

The rest is a limit, and not fixed. The rejection has no effect and says why, and to accept such a token would end the safety of true UUIDv7s. [The challenge](../limits-challenged.md#d104) has what else was tried.

**Test.** `TestAHashThatIsAUUIDv7OfNextMonthIsRejectedUnlessItHasNoHyphens` replaces the marked test.
