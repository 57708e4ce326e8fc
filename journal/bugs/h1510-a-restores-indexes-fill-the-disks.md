# H1510: a restored table's global indexes fill the disks, and other tables' writes are refused

**Open.** No fix has been tried.

**Found by** an independent check of [H1101](h1101-a-restore-fills-the-disks.md)'s fix, on real processes, in 3 runs of 3, and in none of 2 with larger disks.

**How it shows.** Disks are 65% full, and a table with three global indexes is restored beside its source. Its items fit, and then its indexes fill the disks. An unrelated table had 170 of 327 writes refused, and `status` showed nothing as held up.

**Cause.** Only `Shard.LoadItems` heeds `Space.TakesLoads`. The backfill (`internal/node/feed/backfill.go`) stops only at full disks. By reading, an index that is added to a live table does the same.

**A fix to try.** Pause a backfill while most of the index partition's disks take no loads, and let the live changes through.

**Test.** `TestARestoredTablesIndexesLeaveRoomForOtherTablesWrites`, marked as expected to fail. It takes over a minute, so it runs only with `HEATSINK_KNOWN_BUGS`.
