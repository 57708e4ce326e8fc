# D10: a late copy of a write applied again, after a late retry or on a table that had taken its table's name

**How it showed.** In two ways.

1. A retry that came 20 minutes after its write got the first result. The record went at 26 minutes, and barred only dates up to 10. A copy of the retry, good until 35, counted again.
2. A table was deleted, and made again or restored under its name. A copy of a write to the old table applied to the new one. After a restore, one `ADD 1` left 2.

**The cause.** Both times the memory of a write ended before its copies did. A retry's date was never logged. And a client names a table only by name, while IDs are filed under the table's own ID.

**The fix of the first** is in [`signed.go`](../internal/node/partition/signed.go). A retry whose date its record would not bar is logged as a new record, with the same result and no change, before it is answered.

**The fix of the second** is in [`earlier_writes.go`](../internal/control/controller/earlier_writes.go). Before a deleted table's name is freed, each partition lists the writes that it remembers, at 8 bytes each.
Control keeps the list under the name for 41 minutes, and routers get it with the next table's routes. They refuse a listed write that was signed before the deletion. No other write is affected, whatever its clock.

Dates alone would have been simpler, but a copy of an old write looks just like a new write from a slow clock. They are the fallback when a table remembers over 32,768 writes, or has lost a partition,
or is restored in another cluster. All dates are then barred up to the deletion's. The new table stays `CREATING` until 3 s after the last barred date, so that it serves clocks that are right, or under 2 s slow, as soon as it is `ACTIVE`.

Only reasoned: listing a busy table's latest writes and barring the dates before them would spare more slow clocks. But a retry of an unlisted write, signed later and held by a paused router, would then get in.
Keeping the old partitions for 41 minutes would be exact, and would let a key that deletes tables fill the nodes.

**What it cost.** A deletion takes one more round trip to each partition, and a short scan there. The catalog and each router that uses the new table hold up to 256 KiB for a name; the catalog, 32 MiB for all.
After a busy table, a client whose clock is 10 s slow is refused for up to 8 s. These are refusals, which SDKs retry.
A retry that is signed over 10 minutes after its write costs an entry in the log.

**What an attack on the fix found.** Each was seen in the code, and then shown by a test.

- One write from a fast clock to a busy table got everybody refused by the next, which said `ACTIVE`, for up to 15 minutes. And that client's retry, signed anew before the deletion, got in.
  A record is now marked if its write was dated over 2 s ahead, and those are listed even when the rest are too many. That costs a scan of up to 100 MB on each partition that has one.
  If they too are too many, their dates are barred, and the table stays `CREATING` until those have passed.
- Routers serve a table that is `CREATING`, but its deletion listed nothing, so copies of its writes applied to the next. It is now deleted as any other if its partitions are at work. Otherwise it bars dates.
- A listing that took longer than a call's 3 s was asked for again without end, and the table stayed `DELETING`. After 10 s control now asks only for the dates.
- A retry that was signed after a restore applied again, well within the ten minutes of its ID. A restored table now refuses the listed IDs for ten minutes more.
  So it also refuses an application that replays lost writes under their old IDs. At first it refused up to one new write in 130,000 too, at every retry, since a fingerprint had only 4 bytes
  (`TestARestoredTableTakesNoNewWriteForAListedOne`).
- Every later table of a busy one's name was held for 3 s, however long after.

**What is still open.** Both need the IDs of a busy table, which are millions: see the two options above.

- After a busy table, a client whose clock is over 2 s slow is refused until it has passed the deletion (`TestABusyTablesSuccessorServesASlowClock`).
- After a busy table's restore, a retry that is signed after the deletion applies again (`TestARetryThatIsSignedAfterABusyTablesRestoreDoesNotApplyAgain`).

A copy also gets in if it comes over 41 minutes late to a router whose clock has been set back to match (`TestACopySparesTheNextTableHoweverLateItComes`).
Only reasoned: so it does if a fast clock dated it and its partition was lost or never listed its writes.

**Tests.** `TestACopyOfAnAnsweredRetryNeverApplies`; on real processes `TestACapturedWriteDoesNotApplyToATableMadeAgain`, `TestALateCopyOfAWriteSparesTheRestoredTable`, `TestACapturedWriteDoesNotApplyAgainToItsRestoredTable`
and `TestATableMadeAgainServesEveryClockAtOnce`. The fallback and the bounds are in `TestATableMadeAgainAfterABusyOneServesAtOnceAndRefusesCopies`, [`earlier_writes_test.go`](../internal/control/controller/earlier_writes_test.go) and `TestAListingHasEveryRememberedWriteOrSaysThatThereAreTooMany`.

**Attacked, and held.** On real processes, 618 tables were deleted and made again amid 1,867 merges, while nodes and control processes were killed and paused. No call took 3 s, no copy applied, and clocks a minute slow or fast were served at once.
A table with lost partitions was deleted too, and its successor refused a copy and served a new write.
