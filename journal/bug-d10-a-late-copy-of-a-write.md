# D10: a late copy of a write applied again, after a late retry or on a table that had taken its table's name

**How it showed.** In two ways.

1. A retry that came 20 minutes after its write got the first result. The record went at 26 minutes, and barred only dates up to 10. A copy of the retry, good until 35, counted again.
2. A table was deleted, and made again or restored under its name. A copy of a write to the old table applied to the new one. After a restore, one `ADD 1` left 2.

**The cause.** Both times the memory of a write ended before its copies did. A retry's date was never logged. And a client names a table only by name, while IDs are filed under the table's own ID.

**The fix of the first** is in [`signed.go`](../internal/node/partition/signed.go). A retry whose date its record would not bar is logged as a new record, with the same result and no change, before it is answered.

**The fix of the second** is in [`earlier_writes.go`](../internal/control/controller/earlier_writes.go). Before a deleted table's name is freed, each partition lists the writes that it remembers, at 4 bytes each.
Control keeps the list under the name for 41 minutes, and routers get it with the next table's routes. They refuse a listed write that was signed before the deletion. No other write is affected, whatever its clock.

Dates alone would have been simpler, but a copy of an old write looks just like a new write from a slow clock. They are the fallback when a table remembers over 32,768 writes, or has lost a partition,
or is restored in another cluster. All dates are then barred up to the deletion's, or the latest that a write bore. The new table stays `CREATING` until 3 s after the deletion, so that it serves clocks that are right, or under 2 s slow, as soon as it is `ACTIVE`.

Only reasoned: listing a busy table's latest writes and barring the dates before them would spare more slow clocks. But a retry of an unlisted write, signed later and held by a paused router, would then get in.
Keeping the old partitions for 41 minutes would be exact, and would let a key that deletes tables fill the nodes.

**What it cost.** A deletion takes one more round trip to each partition, and a short scan there. The catalog and each router that uses the new table hold up to 128 KiB for a name; the catalog, 16 MiB for all.
After a busy table, a client whose clock is 10 s slow is refused for up to 8 s, and a client that wrote with a clock a minute fast gets everybody refused for that minute. These are refusals, which SDKs retry.
A retry that is signed over 10 minutes after its write costs an entry in the log.

**What it doesn't cover.** An attempt that is signed after the deletion is a new write. And a copy gets in if it comes over 41 minutes late to a router whose clock has been set back to match.

**Tests.** `TestACopyOfAnAnsweredRetryNeverApplies`; on real processes `TestACapturedWriteDoesNotApplyToATableMadeAgain`, `TestALateCopyOfAWriteSparesTheRestoredTable`, `TestACapturedWriteDoesNotApplyAgainToItsRestoredTable`
and `TestATableMadeAgainServesEveryClockAtOnce`. The fallback and the bounds are in `TestATableMadeAgainAfterABusyOneServesAtOnceAndRefusesCopies`, [`earlier_writes_test.go`](../internal/control/controller/earlier_writes_test.go) and `TestAListingHasEveryRememberedWriteOrSaysThatThereAreTooMany`.
