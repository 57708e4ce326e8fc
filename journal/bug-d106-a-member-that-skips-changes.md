# D106: a damaged control process skipped every change, and later served an old catalog

**Found by** an independent tester of the libraries that hold data, at `abcc0f6f`.

**How it showed.** With one bit flipped in its database, a process resumed and was ready, but applied no change. Once it was elected, acknowledged access keys were gone, and the two sound processes skipped its changes in turn.

**Cause.** Each member judges a commit's condition by its own revisions, and only the leader looks at the result. Old records match their old digest.

**Fix.** Members compare their revisions and digests (`agreement.go`). A process is ready, and a term serves, only once a majority have the same. One that a majority outvote sets its folder aside, and joins anew. Checking the two bits that the tester found would have left all the others.

**A wrong guess.** At first a process was ready before it had been compared. The tester's script then stopped a sound process too soon, as a rolling restart would, and control waited for that one.

**Cost.** Each process asks the others once a second. With one damaged and another down, control waits, where it served. A process of 0.3 can't be asked, and counts as agreeing.

**What it doesn't cover.** A founder has nobody to compare with. If the bit flips in the best log's database during a power cut, the commits of that log's last 100 ms may be skipped. We only reasoned this.

**Test.** `TestAProcessThatSkipsChangesIsOutvoted`.
