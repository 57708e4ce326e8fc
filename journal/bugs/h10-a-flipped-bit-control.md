# H10: one flipped bit put a control process in a crash loop

**How it showed.** A bit flipped in the catalog's database, outside the records that the digest covers. The process panicked at every start. After a power cut, if it was the one to found the catalog, all of control stayed down beside two good copies.

**The cause.** We opened the file read-only to check it, which skips the walk of its pages that bbolt makes when etcd opens it. etcd also panics at any of its own records that it can't parse.

**The fix.** `checkDatabase` now checks what etcd would: that the pages form a tree with its keys in order (`catalog/pages.go`), and that revisions, members and versions can be read.
A file that fails is damaged like any other: it is set aside, and the process takes another's copy. The walk is our own, because bbolt's panics on a goroutine where nothing can recover.

We then flipped single bits at random, and started a member on each file. With the walk alone, 5 of 534 still panicked. With members and revisions checked too, 9 of 1,226 flips outside the records went wrong.
Four of those were worse than a crash: a flip in the name of the bucket `key` made etcd **serve an empty catalog**, which has no digest to fail. The other five were in versions. All are now found. A third run found one more, a version flipped to 3.4, which is now found too.

**Rejected.** Setting aside any log on which two starts have died. A kill or a lack of memory would then pass for damage, and a sound log that is ignored can lose changes.

**The cost.** One more read of the file at each start and for each snapshot. The list of checks follows etcd's format, and must be looked at when etcd is upgraded.

**The tests.** `TestABitFlippedOutsideTheRecordsCausesNoCrashLoop`, `TestDamageOutsideTheRecordsIsFound`.

**Attacked afterwards.** A flip in the number of the last applied entry was not noticed. The member resumed, skipped 256 entries, said that it was ready and counted toward the majority. When the leader died it was elected, found its digest wrong and left, so control stayed down.
By reasoning it could be worse: a member that skips the beginning of a term fails every later commit, and keeps old records that match their digest.
Now each write ends in 8 random bytes, and a database's last write must be the last in the log that it claims to have applied (`catalog/applied.go`). One that claims to be ahead of its log doesn't resume.
Writes of 0.2 have no such stamp, so the first start after the upgrade has only the second check.
The tests are `TestAProcessWhoseAppliedIndexIsFlippedTakesAnothersCopy` and `TestADatabaseThatMisnamesItsLastEntryIsDamaged`.

**Can the stamps condemn a sound folder?** They condemned none of 1,369 that were read from frozen processes, amid changes, long pauses, restarts and lost marks.
Only reasoned: a follower that is behind can save its database before its log, and a power cut between the two would get it set aside. A majority of the others has all that it held.
