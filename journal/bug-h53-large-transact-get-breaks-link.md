# H53: a transaction on very large items can make a message that no link carries

**Found by** an independent tester of access and limits, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise. **Promises:** P13, P14.

**It takes** a key with only `read`, the examples' ceiling of 10,000, and no fault. It reads 92 items of one partition key. 90 have about 400 KB of tiny attributes, and two are small and are being written ten times a second.

**Expected:** `ValidationException`: over 4 MB.

**Got:** `503 unreachable` after 4 s, which SDKs retry. Each time the router logs `node is out of reach … a message of 72903084 bytes is too large to send`. All tables share that link. It came back quickly, and a light load on another table saw no failure.

**Runs:** 6 of 6 calls, in 2 runs. Without the writer, the call gets the `ValidationException`.

**Cause (by reading):** a read that meets a change falls back to one step for all of a partition's items (`internal/router/routing/snapshot.go`, `tryAgain`). `team.Reply` (`internal/node/shard/team.go`) puts all their results in one reply, which passes `MaxMessageBytes` (`internal/rpc/link/stream.go:137`). `maxStepBytes` counts only commands, and the 4 MB are checked only at the router, afterwards (`internal/router/dynamo/transactions.go`, `putItems`).

**The same mistake:** `cancelled-transaction-wedges-partition`.

**It is open.** No fix has been tried. `TestNoTransactionOutgrowsALink` shows it.
