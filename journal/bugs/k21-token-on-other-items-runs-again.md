# K21: a token that is reused on wholly other items runs a second transaction

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** wrong answer.

**Promise:** P82.

**What it takes:** two transactions with one `ClientRequestToken` and no item in common.

**Expected:** `IdempotentParameterMismatchException`.

**Got:** both commit.

**Runs:** 3 of 3. The control, in which they share an item, passed 2 of 2.

**Cause:** a token is recorded only with its items (`internal/node/partition/dedup.go:97`).

## The fix

Each of a transaction's tables now also files the token under the token's own hash, with the digest (`routing/token.go`, level 4). That *claim* is sent beside the prepares, and the decision waits for it.
If it finds another digest, the router first rules out an earlier attempt at the items, and then answers with a mismatch.

| option that lost (only reasoned) | why |
|---|---|
| Routers remember tokens | The second call goes to another router |
| Control remembers them | Transactions would need control, and load it |
| Make the claim an item of the transaction | Every transaction would take a lock, and fail whenever any one partition of its table was down. A hot item's thousands of combined transactions would each cost a bystanders' partition two log entries |

**Cost.** One more log entry and record for each table, which no budget pays for. A leader takes at most its ceiling of them in a second. A transaction within one partition waits for two syncs in place of one.
In one run of `bench transactions --preset latency` for each build, on an overloaded machine, its median went from 1.09 to 2.19 times an update's, which misses that benchmark's target. Across two partitions it went from 2.47 to 2.50.
Looking the token up first, and logging the claim beside the decision, would hide most of that. It would miss two uses at one instant. [Twin claims](../twin-claims.md) hide it and don't.

**Test.** `TestATokenIsAMismatchOnOtherItemsOfItsTables`.

## A transaction that is cancelled for its keys

**Found by** an independent tester of earlier fixes. A transaction was cancelled because a key didn't fit. Its token, with that key mended or on another item of the table, then committed: three cases of five.

**Cause.** The claim went only with a transaction's prepares, and such a transaction has none.

**Fix.** The router now sends its claims before it records that cancellation, and answers with a mismatch if one is taken. All five cases are now mismatches.

**Cost.** One more log entry for each table, and a wait of up to 250 ms for it.

**Test.** `TestATransactionThatIsCancelledForAMisfitClaimsItsToken`.

## The limit

- Two transactions that share no table have no place in common. That would take a table of the cluster's own.
- A transaction goes without its claim if it has a hot key, if its table is over its budget, or if the token's partition is full, has had its ration, or doesn't answer in 250 ms.
  That is a choice: to refuse it would let one partition's fault, or one hot key, cost all of a table's sound transactions.

**No fix is possible for a cut network.** Cut the network in two, with a router on each side, and give two transactions one token and items whose partitions have their majorities on different sides.
Each side sees just what it would if the other transaction didn't exist. A transaction whose partitions have majorities must be served, so both commit. Any home for the token is out of one side's reach.

**With no fault, a fix is possible, and has not been built.** The token needs a home that depends on no table: a table of the cluster's own, which control would create, size and repair, and which backups, listings and limits would leave out.
It would have to take a write for every transaction in the cluster, those of hot keys too. Nothing smaller would do: claiming in some other table that both routers happen to know would pass the marked test, and mend nothing.

**Checked by an independent tester**, on paper. The proof holds for a cut that keeps a router from the token's majority, given the promise that whatever has a majority serves. It says nothing of smaller faults.
A claim is also skipped if its partition's leader is unknown or silent, and given up after 250 ms, which is less than a failover after a pause. Waiting for the next leader would mend those cases, and cost only time. A claim now [looks for its leader](d1006-a-claim-skipped-after-a-split.md), for those 250 ms.

## How it ended

The rest is a limit, and not fixed. Each transaction applies once, and on other items an ID is another write. DynamoDB does report the mistake, so it is listed as a difference. [The challenge](../limits-challenged.md#k21) has what else was tried.

**Test.** `TestATokenInAnotherTableIsAnotherTransaction` replaces the marked test.
