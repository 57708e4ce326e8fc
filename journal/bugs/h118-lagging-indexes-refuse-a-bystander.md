# H118: other tables' lagging indexes get a healthy table's writes refused

**Found by** an independent tester of backups and limits, at `c780d16c`. It came with the fix for [H65](h65-index-backlogs-take-memory.md).

**How it showed.** One node led three idle tables, each with 20 lagging indexes, and a fourth whose index kept up. That took five items of 300 KB and about 70 small ones a second, within its budgets.
87 of 1,499 small writes were refused as `busy`, and 77 of 1,443 in a second run. At `27c4f313` none was.

**Cause**, from reading. An index's room can shrink to `leastRoomBytes` (`internal/node/feed/room.go`), a third of the largest item. One change on its way is then over twice the room, and `limits.review` refuses every write until the next review.

**Script.** `e2e/scripts/indexes/lagging_indexes_refuse_a_bystander.py`. It passes with `--control`.

**The fix.** The shrunken room now binds only an index's partitions that are late. Otherwise a table's indexes share 8 MiB, whatever others hold. Raising every index's least room instead would have let a few tables of 20 indexes reach the node's limit.

**What it costs.** A lagging table takes more in its first half second. H65's twelve tables now take 58 to 63 puts, or about 450 MiB, so two more would reach the node's limit of 512 MiB, at which every indexed write there is still refused.

**The test.** `TestIndexesThatLagShareANodesRoomAndSpareOneThatKeepsUp` now has large items too.

## The last of the room

At the node's limit, an index that held nothing was refused like one that held megabytes. Now, from 256 MiB on, an index may hold only a 64th of what is left, counting the write that is asked for.
So those that hold most stop first, and the largest entries stop with about 24 MiB free. `TestNoNumberOfLaggingIndexesGetsASoundOneRefused` now passes.

**What it costs.** On a node with over 256 MiB waiting, an index that keeps up has at most 4 MiB for a burst, where its table's indexes had 8 between them.

## What is open

Until its changes are late, a lagging index looks like a sound one. So a sound index's large entries are refused with theirs, and some hundreds of indexes that lag with small entries can still use up the rest (by calculation).
A full fix would leave waiting changes on the disk. `TestManyLaggingIndexesLeaveASoundOneRoomForLargeEntries` is marked as expected to fail. It takes 216 lagging indexes to refuse an entry of 390 KB. The test first had 200, so it passed, and its mark let it.
