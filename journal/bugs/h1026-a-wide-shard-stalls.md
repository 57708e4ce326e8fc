# H1026: with one node of three down, a stream's shard of over 64 partitions can't be read

**Found by** an independent check of 0.5. It is open.

**How it showed.** On three nodes with default settings, an on-demand table's stream had one shard. An announcement of 200 keys made 100 partitions, and one node was killed. A single consumer polled twice a second, and 95 to 100% of its polls got `LimitExceededException`. In two runs it read none of 4,000 records in 30 s, while writes succeeded. It showed in 5 runs of 6: in the other, the leaders fell 32 to 32. With no kill, four polls read everything. About 2 of 20 such tables stalled with all nodes up.

**Cause.** A poll sends 64 reads at once (`readsAtOnce` in `internal/router/stream/poll.go`). A node takes 32 of one table, and refuses the 33rd instead of queueing it (`internal/node/shard/history_reads.go`). The poll doesn't repeat that read, so one refusal fails all of it, and `internal/router/dynamo/streams.go` calls that reading too fast. The next poll sends the same 64. So it fails whenever one node leads over 32 of 64 neighbouring partitions with unread records, unless a read happens to end in between.

**Ideas for a fix,** none of them tried. Repeat a refused read in the poll's next round, for as long as each round gains something. Or let a node queue a table's reads, since only those under way cost much.

**Test.** `TestAShardIsReadThoughOneNodeLeadsManyOfItsPartitions` is marked. A poll reads 32 partitions on one node, and gets nothing from 33.
