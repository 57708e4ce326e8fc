# H54: a transaction that updates about a dozen stored items of 8 KB is never served

**Found by** an independent tester of clients, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** hang (no retry ever succeeds), and false reasons for refusals.
**Promises:** P90 (a request under 10 s of its budget is served once that is saved up), P80 (100 items, 4 MB), P14. It is kin to F44, but that needs a load of three times the budget. Here there is one caller, and backing off doesn't help.

**It takes:** plain use of a default `dev` cluster. Store the items, wait 15 s, and send one transaction.

| table | transaction | price | got, for 45 s |
|---|---|---|---|
| default on-demand | `ADD gold` on 100 items of 20 KiB | 2 s of budget | `table-budget`, 11 of 11 |
| write budget 100 | the same on 100 of 2 KiB | 4 s | 503 `busy`, 11 of 11; with pauses of 15 s, 4 of 4 |
| read budget 25 | `TransactGetItems` of 40 of 8 KiB | 6.4 s | `table-budget`, 11 of 11 |

**Expected:** success.
**Runs:** 3 of 3, in every row. Control (a transaction that `Put`s the same items at the same price; a batch for the reads): served at the first attempt, 3 of 3.

**Cause, by reading:** the router prepays only what the request's size suggests (`internal/router/routing/prepay.go:13`, `35`). Each item then proves dearer, and waits by itself for its whole price (`Reprice`, `internal/node/shard/serve.go:347`). Meanwhile the first locks pass `staleLock` (`shard/settler.go:15`), or one item is refused. Each attempt begins again from the least price.

**Elsewhere** (one run each): 25 `Put`s of 1 KiB with a local index, on a budget of 25, failed 15 times of 15. An update costing 16 s of budget isn't refused at once.

**It is open.** No fix has been tried. `TestTransactionsOnStoredItemsFinish` shows it.
