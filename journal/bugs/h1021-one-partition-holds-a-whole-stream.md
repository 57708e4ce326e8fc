# H1021: a stream's records never split a partition, so writes stop while most disks are empty

**Found by** an independent check of 0.5. It is open.

**How it showed.** Twelve nodes had disks of 200 MiB, and a `--split-bytes` of 16 MiB. An on-demand table with a stream took steady writes to 200 items, too few to split it for heat. Its one partition grew to nine times `--split-bytes`. After 7,184 writes every put got a 503, "The table's stream is filling the disks". Three disks held 162 MiB, and nine held 2. Control couldn't move the partition, and advised more nodes. It showed in 3 runs of 3. A table made with 16 partitions took all 10,000 writes, and no disk passed 60 MiB.

By arithmetic, the manual's example of 1,000 updates a second makes one partition of 90 GB, against a default of 1 GiB.

**Cause.** `split.ForCapacity` is given only the items' bytes (`internal/node/shard/group_leadership.go`), though `partition.StoredBytes` counts the history. A split wouldn't divide the rows that exist either, since all are filed under the partition's first hash (`homeOf` in `internal/node/partition/history.go`).

**Ideas for a fix,** none of them tried. Split early, by the rate at which the history grows times its retention. The rule must allow for the first piece keeping all the old rows, or that piece would split without end. Merges must count the history too.

**Test.** `TestAPartitionSplitsAsItsStreamGrows` is marked. A partition grows to nine times the size at which it should split.
