# D10: a late copy of a write applied again, after a late retry or on a table that had taken its table's name

**How it showed.** In two ways.

1. A retry that came 20 minutes after its write got the first result. The record went at 26 minutes, and barred only dates up to 10. A copy of the retry, good until 35, counted again.
2. A table was deleted, and made again or restored under its name. A copy of a write to the old table applied to the new one. After a restore, one `ADD 1` left 2.

**The cause.** Both times the memory of a write ended before its copies did. A retry's date was never logged. And a client names a table only by name, while IDs are filed under the table's own ID.

**The fix of the first** is in [`signed.go`](../../internal/node/partition/signed.go). A retry whose date its record would not bar is logged as a new record, with the same result and no change, before it is answered.

**The fix of the second** is in [`earlier_writes.go`](../../internal/control/controller/table_earlier_writes.go). Before a deleted table's name is freed, each partition lists the writes that it remembers, at 8 bytes each.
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

**A retry across the restore of a busy table** applied again, since it is signed after the deletion and no list had its ID. The cause was that a backup held a write's effect without its record.
It now holds both, from one moment, with the dates of the IDs that the partition had forgotten ([`backup.go`](../../internal/node/partition/backup.go)). A restore under the same name loads them, in any cluster, and a retry gets its first result.
Under another name they are left out, since no retry names that table. Their files are still checked: at first they weren't, and `TestADamagedBackupIsNeverRestoredAsIfWhole` failed. The list of IDs is still refused for ten minutes, for backups of 0.2, which have no records.

That costs a backup, and a restore, about 170 bytes of `--backup-rate` for each write of the last 26 to 52 minutes, plus any attributes that the write returned. At the default that is about 95,000 records a second for each node (calculated).
The records are in files of their own, which 0.2 ignores. Only reasoned: keeping the restored table `CREATING` until the backup is ten minutes old would be exact too, but would hold up just the restores that are most urgent.

**A copy that came over 41 minutes late**, to a router whose clock had been set back to match, got in because control then forgot the name altogether. The dates of the old table's writes now stay, as they would have in its partitions.
Names are without number, so they share 1,024 records, of four ranges of dates each. These bar nothing that a router with a right clock accepts, unless a deleted table had taken writes that were dated in the future.

**A wrong date of deletion** shut everybody out of a busy table's successor for 41 minutes. Control's date [is harder to mislead now](d8-clocks-jump.md#restarts), and counts for no more than 10 minutes after the table's last write,
since no retry is signed later (`TestADeletionWhileControlsClockIsFarAheadBarsOnlyTheDatesOfRetries`).

**A retry across the restore of a backup that 0.2 made** still applied again, if the table was busy or in another cluster, since such a backup has no records. An attack on the last fix found that.
Mending it showed two more cases, by reading the code. A table that 0.2 had deleted passed for one that had listed its writes, because it has a tombstone. And a UUIDv7, which is safe for ever, counted as new in the restored table.

Where no list has the IDs, nothing tells one retry from another. So routers refuse every write that may be a retry, until ten minutes after the backup's end (`barRetries`, and `checkEarlier` in [`origin.go`](../../internal/router/dynamo/origin.go)).
They go by the signature's date or their own, whichever is earlier. Reads are served, and so are writes without an ID and an SDK's first attempts, which it numbers in a header.
A backup doesn't say when it ended, so that is the store's date for its summary. If that is before the backup began, the time of the restore is taken.
Tombstones now say whether the writes were listed. The partitions count as forgotten every UUIDv7 that the backup may hold. And a later backup of the restored table says which IDs that lacked.

That costs nothing under another name, for a backup of this release, for one that is over ten minutes old, or if this release deleted the table and could list its writes.
Otherwise, for what is left of the ten minutes, every write with `X-Heatsink-Request-Id` gets a 503, and so does an SDK's second attempt, even at a new write. The refusal, control's log and `heatsink backups TABLE` say why, and until when.
A copy of the archive that doesn't keep the files' dates looks like a new backup. A UUIDv7 is rejected if it is dated up to 5 minutes after the backup's end; if the writes were listed, only up to the restore, or to what their fastest clock showed.

Only reasoned: keeping the table `CREATING` would also have stopped its reads. Refusing only writes to the backup's items would miss the retry of a write whose item has since been deleted.
The tests are `TestARetryAcrossTheRestoreOfABusyTablesOldBackupDoesNotApplyAgain`, `TestARestoredTableRefusesRetriesOnlyWhileTheirIDsAreUnknown` and `TestATableThatWasRestoredWithoutRequestIDsRefusesOnlyWhatMayBeARetry`.
On real processes, with a backup that 0.2 made: `TestARecentBackupOfRelease02ServesAllButRetries` and `TestAnOlderBackupOfRelease02RejectsOnlyTheUUIDv7sThatItMayHold`.

**A fast clock's writes** were still unsafe if such a table had listed nothing here: it was another cluster's, or 0.2 had deleted it. The author of the last fix found that by reasoning.
A captured first attempt that was dated after the restore applied again, and so did a captured retry that was dated after the ten minutes. Nothing says how fast the writers' clocks were, and routers allow 15 minutes.
So the table now refuses every write for 15 minutes after the backup's end, and retries for 25 (`TestAFastClocksCopySparesAnOldBackupOfAnotherCluster`, and on real processes `TestAFreshBackupOfRelease02ServesOnlyReadsInAnotherCluster`).
That is the cost of a prompt move from 0.2 to a new cluster under the same names. Its splits, merges and moves by an operator are refused for those 15 minutes too. An upgrade in place pays nothing.

**A tester then found two more**, on real processes, both after an upgrade in place. A client whose clock was 60 s fast retried after the bar had ended, and its write applied twice: 0.2 marked no write as fast, so a busy table lists none of those.
The bar now runs from the latest date that the table's writes had, up to 15 minutes after the backup's end. That costs a table which was written after its backup up to 15 minutes more without retries (`TestAFastClocksLateRetrySparesABusyTablesOldBackup`, `TestWritesLongAfterAnOldBackupBarRetriesForOnly25MinutesFromItsEnd`).
`TestABusyTablesOldBackupCostsOnlyRetriesAndOnlyTenMinutes` had such a write, and so demanded the bug. Its writes now end with the backup, and its limit is the same.
And a UUIDv7 that was dated ahead of its own signature applied twice, since only signatures' dates were listed. Now the UUIDs' are too (`TestAnOldBackupForgetsAUUIDv7ThatWasDatedAheadOfItsSignature`).

On real processes, 12 tables with clocks up to 240 s fast then applied nothing twice.

**A restore that 0.2 began, and this release finished, had no bar**, since bars were set only as a restore began. That was found by reading. On real processes, with a restore that was held up across the upgrade, a retried `ADD 1` left 2.
A restore now records that its bars are set, and control sets those of any unfinished one that lacks them, as it reads the catalog (`adoptRestore`). The same run then left 1.
Under the table's own name, that costs what any backup of a table that 0.2 deleted does, counted from the start of the restore. Its loading also starts over, since it is loads that tell partitions which UUIDv7s to reject.
The tests are `TestARestoreThatRelease02BeganBarsCopiesAndRetries` and `TestARestoreThatRelease02BeganUnderAnotherNameBarsNothing`.
A table that 0.2 had finished restoring is left as 0.2 served it, with no bar. One that it had loaded and not yet opened gets the bars, but takes an old UUIDv7 for new once they have ended (reasoned).

**What is still open** is a refusal, and no wrong answer. After a busy table, a client whose clock is over 2 s slow is refused until it has passed the deletion (`TestABusyTablesSuccessorServesASlowClock`).
Its write differs from a late copy only by its ID, so serving it takes all the old IDs, which are millions. No list of bounded size can do that. Keeping the old partitions for 41 minutes, and asking them, could. That was not tried.
A Bloom filter of the IDs would be smaller, and could only refuse too much. But it still takes over a byte for each of millions of writes, in the catalog and in every router, and so would only raise the limit (reasoned).

**What no fix can reach.** What was in a lost partition is lost: a copy of one of its writes gets in if a fast clock dated it, or if the clocks are set back and no other partition had a write of about that date.

**Tests.** `TestACopyOfAnAnsweredRetryNeverApplies`; on real processes `TestACapturedWriteDoesNotApplyToATableMadeAgain`, `TestALateCopyOfAWriteSparesTheRestoredTable`, `TestACapturedWriteDoesNotApplyAgainToItsRestoredTable`
and `TestATableMadeAgainServesEveryClockAtOnce`. `TestARetryThatIsSignedAfterABusyTablesRestoreDoesNotApplyAgain` runs on real processes too, and `TestARestoredTableKnowsTheRequestIDsOfItsBackup` on one partition.
For clocks that are set back: `TestACopySparesTheNextTableHoweverLateItComes` and `TestTheNextTableBarsTheDatesThatTheOldOneHadForgotten`. The fallback and the bounds are in `TestATableMadeAgainAfterABusyOneServesAtOnceAndRefusesCopies`, [`earlier_writes_test.go`](../../internal/control/controller/table_earlier_writes_test.go) and `TestAListingHasEveryRememberedWriteOrSaysThatThereAreTooMany`.

**Attacked, and held.** On real processes, 618 tables were deleted and made again amid 1,867 merges, while nodes and control processes were killed and paused. No call took 3 s, no copy applied, and clocks a minute slow or fast were served at once.
A table with lost partitions was deleted too, and its successor refused a copy and served a new write.
A table with 70,000 recent writes was backed up and restored while the control processes were killed in turn. None of 10,000 retries applied again.
A fresh backup of 0.2 was restored in another cluster. Copies, retries and batches were refused, also after a restart of everything, after an `UpdateTable`, by way of a backup of the restored table, and with an empty table under the name in between. That tester didn't wait for the bars to end.
While clocks are right, no signature that a router accepts can put a date on a shared record that bars another table's writes: the bar ends a minute before the oldest date that routers then accept (reasoned).
