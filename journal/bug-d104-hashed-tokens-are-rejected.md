# D104: one token in 64 that is made by hashing is rejected for good

**Found by** an independent tester of clients, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise (a sound request is rejected). Minor.
**Promises:** P13, P15; `docs/transactions.md` says that the calls take what DynamoDB's do. P7's rule for UUIDv7s causes it, and no list of differences from DynamoDB has it.

**It takes:** plain use. A program derives `ClientRequestToken` from its order's name, as an MD5 written as a GUID (`str(uuid.UUID(bytes=digest))`). DynamoDB's token is any text of up to 36 characters.

**Expected:** 640 new orders are stored.
**Got:** 12 of 640 get `ValidationException: The request ID is a UUIDv7 dated more than 5 minutes ahead`. The token depends only on the order, so every retry of those orders fails too.

**Runs:** 3 of 3. Control (the same digests without hyphens): 0 of 3.

**Cause:** `internal/rpc/latecopy/uuid.go:10-19` takes any hyphenated ID with six particular bits for a UUIDv7, and `internal/node/partition/dedup.go:204` rejects its "date". `isRandomID` (`internal/router/dynamo/origin.go:94`) spares only the Java SDK's header, and never a token.

**Elsewhere:** by reading, a token that is a true UUIDv7 of an older order is rejected as forgotten, even on its first use.

**It is open.** No fix has been tried. `TestHashedTokensAreAccepted` shows it.
