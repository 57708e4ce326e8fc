# H1027: on disks that are quite full, a stream can't be read, and is said to be read too fast

**Found by** an independent check of 0.5. It is open.

**How it showed.** A shard covered two partitions, of which one had had no write since the other's 20 records. Another program then filled the nodes' disks. Strong reads of items worked. Every `GetRecords`, at one a second, got `LimitExceededException`, "Streams are being read faster than the cluster has room for". So did `GetShardIterator` with `LATEST`. It showed in 3 runs of 3. With the disks left alone, 10 polls of 10 got the records.

**Cause.** A record is held back until every partition of its shard has a clock past it. An idle one must log a tick for that, and refuses to on exhausted disks (`internal/node/shard/history_clock.go`). That refusal is `BUSY`, which `internal/router/dynamo/streams.go` reports as reading too fast.

**Ideas for a fix,** none of them tried. Refuse with the true reason, at the least. To serve the records, a tick needs room of its own, or a promise that takes no entry and still binds later leaders.

**Test.** `TestAShardIsReadThoughAnIdlePartitionsDisksAreExhausted` is marked. The poll gets none of 20 records.
