# D107: a flipped bit in control's log took the catalog back, or emptied it

**Found by** an independent tester of the libraries that hold data, at `abcc0f6f`.

**How it showed.** A stale log outranked two sound ones, with a term of 17920201037545162727. A lone process founded an empty catalog, and deleted its database.

**Cause.** etcd's checksums cover neither a record's type nor its length. A state that is read as an entry gives a member's ID for a term, and a length beyond the file passes for the log's end.

**Fix.** A log is damaged unless its terms never fall, none is above its state's, and it reaches both its own commit index and its database's last entry. etcd's panics at a record of the wrong type count as damage too.

An independent tester of the fix found that a founder's unfinished folder then passed for damage. It now gets its name only once it is whole (`TestACrashDuringAFoundingLeavesNothingThatPassesForDamage`).

**The last records.** A flipped length in a record that the database has yet to apply, in the last 100 ms before a crash, can look just like a torn write. A lone process's log then loses those changes.
But the log no longer reaches its mark, so the catalog is founded anew, and takes them from the [escrow](../escrow.md) like any old copy (level 4). `TestALoneProcessLosesNoChangeToAFlippedBitThatPassesForATornWrite` shows that.

**Cost.** A process with such a log must be refilled before it serves.

**Tests.** `TestALogWithARecordOfTheWrongTypeOutranksNoOther`, and `TestALogThatSeemsToEndBeforeItsDatabaseIsDamaged`.

The mode `--lone` of the tester's script waited for control to serve from its damaged only copy. It now wants control to wait and say why, and then to serve every key once the bit is mended. An independent tester judged this and D105's as strict as before, and both fail on 0.3.
