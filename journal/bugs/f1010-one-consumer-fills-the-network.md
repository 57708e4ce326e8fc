# F1010: one consumer of a wide shard moves 17 times what it reads, and slows another table's writes tenfold

**Found by** an independent check of 0.5. It is open.

**How it showed.** An on-demand table's stream had one shard, and 100 partitions after an announcement. One consumer, with one call at a time, read a backlog of 200 KB items. The processes shared one link of 1 Gbit/s.

| | 100 partitions | 1 partition |
|---|--:|--:|
| records a second | 20 | 230 |
| bytes on the network for each byte read | 17 | 2 |
| another table's p99 for writes, before and during | 7 and 68 ms | 10 and 14 ms |

The bytes and the speed showed in 2 runs of 2, and no write was refused. On an unshaped loopback, a consumer of 64 partitions with 390 KB items got 3 records a page, kept the nodes at 1.75 cores, and raised that p99 from 6.5 to 21 ms.

**Cause.** Every poll asks every partition for its share of the page (`internal/router/stream/poll.go`), and a node returns at least one whole row (`internal/node/partition/history_read.go`). The page keeps 1 MB. The rest is thrown away, and fetched again by the next poll. So a page costs the number of partitions times an item's size, whatever its `Limit`. The routers' ration counts only their own time, and not these bytes.

**Ideas for a fix,** none of them tried. Let a node answer with only the timestamp of a row that is larger than its share, and fetch in a second round the rows that the page will hold. Charge the ration for the bytes fetched.

**Test.** `TestAPageOfLargeRecordsCostsLittleMoreThanItHolds` is marked. Over 32 partitions, a page of 1.2 MB takes 6.6 MB to make.
