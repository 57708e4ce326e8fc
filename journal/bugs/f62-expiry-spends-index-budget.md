# F62: expiry can spend a global index's budget, so that writes are refused for minutes

**Found by** an independent tester of indexes, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise. **Promises:** P14 (`table-budget` only when over budget), P29, P66 (an index equals its table soon after writes stop). `journal/time-to-live.md` says that expiry "costs no units".

**What it takes:** plain use, no fault. Many items expire together, as at a season's end or when time to live is turned on, in a table with a global index. Here 10,000 expire, the table and the index each have 50 write units, and one client puts 2 new items a second under new index keys.

**Expected:** the puts, at 4% of each budget, are served, and the index soon drops the expired items.

**Got:** 120 of 120 puts in a minute were refused as `table-budget`. After 65 s the table was empty, and the index still returned 6,728 deleted items. At that rate it takes 200 s. By the code, a node's backlog can reach 15,000 changes, which at 5 units is 50 minutes.

**Runs:** 2 of 2. In the control, where nothing expires, all 120 puts were served.

**Cause** (under `internal/node/`):

- An expiry's records are priced like a client's delete (`partition/changelog.go:42-47`, by way of `partition/expiry.go:176`), and `feed/delivery.go:55` charges the index for them. Only a backfill's are set to zero units.
- Expiry gives way only at 8 MiB of backlog (`feed/feeder.go:134`). Clients are refused far sooner, at 10 s of the index's rate or 256 changes (`feed/limits.go:136-155`). So background work shuts out clients.

**The fix.** Expiry's records have no price, as a backfill's have none (`recordsOfExpiry`). They are filed so, or a new leader would read a second's worth back at full price.
A replica of 0.3 files the same records with a price. That decides only how soon the index takes them, so no level guards the change.

**What it costs.** No budget or ceiling of the index bounds these removals. Expiry's own pace does, and it pauses while 8 MiB wait.

**Tests.** `TestExpirySparesAnIndexsBudget` plays the tester's script: 120 of 120 puts are served, and the index equals its table. `TestWritesAndExpiryFileWhatAGlobalIndexIsOwed` now expects a price of 0.

**A slip in that fix**, which a tester found by reading. An index's node charged the free removals to its background work, as a backfill's. Expiry doesn't rest for that, so the debt could have stopped that node's other chores. They are no longer charged: `TestExpiryTakesNothingFromTheBackgroundWorkOfAnIndexsNode`.
