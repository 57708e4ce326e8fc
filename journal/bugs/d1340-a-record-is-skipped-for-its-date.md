# D1340: a follower left out records by their dates

**Found by** a review of the code. By reading. If a shard's first iterator expired, the shard was read from its start, without the records dated over 20 minutes before the copy. Nodes with slow clocks could so lose a write.

**Cause.** It took accepted signatures to prove the source's dates. In Heatsink those come from different clocks.

**Fix.** Every record is applied, gathered so that no item goes back. If the old ones pass 64 MB, the table stops and asks for `--verify`.

**Test.** `TestNoRecordIsLeftOutForItsDate`, in `internal/cli/importer/shard_test.go`.
