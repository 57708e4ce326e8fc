# D30: `trust-disks` covered a control process that was stopped at the time

Found by a tester.

**How it showed.** Control processes B and C made a table and revoked a key while A was down. After a power cut C stayed down, and B's disk was an old copy. The operator kept B stopped, as the documents say, and ran `trust-disks`.
When B was started later, A and B founded the catalog without C. The table was gone, and the revoked key worked again. An empty disk did the same.

**Cause.** On nodes the operator's word is for one process. On control, one process that had the word let any majority do without the rest, for as long as it waited.

**Fix.** Each process notes whether the command has reached it, and a majority must have that or proof. An empty disk that it has reached still counts toward one, beside a disk that isn't empty.
The flag `--trust-disk` of control is unchanged: its help says that it vouches for every folder, and now the guide does too.

**The fix made it possible to lose every table**, which another tester found, in 4 runs of 13. An empty process that the command reached twice was between two spells of waiting the second time, and didn't pass for empty. Two of them then founded an empty catalog.
A process now remembers whether it has a log.

It also missed a process that had been started a moment before, and wasn't listening yet, which failed a test once. While control waits, the command now keeps asking all its processes (`TestTrustDisksTellsAControlProcessThatWasStillStarting`).
So it vouches for an old copy that is started while it still runs, which can be for 30 s. Its help and the guide say to wait for its end.

**Cost.** The command must be run again if a majority wasn't up, or if one of it restarts before the catalog serves. A process's standing has a new field.

**Test.** `TestAnOperatorsWordCoversOnlyTheProcessesThatItReached`.
