# H1005: an incremental export over a time in which its table grew never ended

**Found by** an independent check. The table had one partition at the export's first time, and 1,000 later. Control sent one node a list of 475,000 sections, which is more than a message may hold.

**Cause.** Parts were cut by the base of the first time, and each got every section that overlaps it.

**Fix.** A part whose list is too long is halved by its hashes until each piece's is short. The base's count of items can't be checked for a piece, but its files' checksums are. Only parts that 0.5 couldn't send are divided, so no level is needed: a node of 0.5 fails such an export, as it did.

**Tests.** `TestTheExportOfATableThatHasGrownIsCutIntoPartsThatFitAMessage`.
