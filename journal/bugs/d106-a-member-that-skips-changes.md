# D106: a damaged control process skipped every change, and later served an old catalog

**Found by** an independent tester of the libraries that hold data, at `abcc0f6f`.

**How it showed.** With one bit flipped in its database, a process resumed and was ready, but applied no change. Once it was elected, acknowledged access keys were gone, and the two sound processes skipped its changes in turn.

**Cause.** Each member judges a commit's condition by its own revisions, and only the leader looks at the result. Old records match their old digest.

**Fix.** Members compare their revisions and digests (`agreement.go`). A process is ready, and a term serves, only once a majority have the same. One that a majority outvote sets its folder aside, and joins anew.

**A wrong guess.** At first a process was ready before it had been compared. The tester's script then stopped a sound process too soon, as a rolling restart would, and control waited for that one.

**Cost.** Each process asks the others once a second. With one damaged and another down, control waits, where it served. A process of 0.3 can't be asked, and counts as agreeing.

**Another wrong guess.** We reasoned that a founder, which has nobody to compare with, could lose only 100 ms of commits. An independent tester of the fix lost five keys of five: with one process down nobody outvoted the damaged one, and after a power cut it founded the catalog.
So a database is also checked for all that decides a commit: the term's key must be there, no other key may be unknown, and no compaction may lie beyond the last write.

**Tests.** `TestAProcessThatWouldSkipChangesTakesAnothersCopy`, `TestARunningProcessThatSkipsChangesIsOutvoted` and `TestADatabaseThatWouldMisjudgeACommitIsDamaged`.
