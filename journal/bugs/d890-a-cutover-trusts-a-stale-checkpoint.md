# D890 to D892: a cutover vouched for tables that lacked writes

**Found by** an independent tester, who read `import --follow` for what its checkpoint can't know, and then tried each case on two clusters. None was released.

| | what happened | the fix |
|---|---|---|
| D890 | A salvage of the standby lost writes that the checkpoint counted as applied. `--cutover` then said that the table had caught up. The runbook only asked for a `--verify`, and a cutover also ignored one that was unfinished. | A salvage renames the tags of an import's runs, and marks a standby stale. A cutover waits for a comparison that has begun. |
| D891 | After a cutover, the operator went back to the source by removing `heatsink:closed`. A later `--cutover` skipped the table as finished, and said that it had caught up. | The last checkpoint keeps that tag's value. If it has changed, or the source has a stream again, the cutover fails. |
| D892 | A table that had moved in was backed up and restored, and lost the date of its opening. The retry of a write to the source, under a UUIDv7, then applied twice. | A restore keeps the date. |

The first fix needs no new message. A run may write, and its checkpoint counts, only while the table has its tag, so a renamed tag both stops the run and makes the next go through every item. That also covers a plain import. Removing the tags would have lost the budgets that they record. A count of salvages in `DescribeTable` would have needed every step of a run to compare it.

DynamoDB can't show that it was written to after its stream was disabled. So a repeated cutover names each table that an earlier run has opened.

**Restores also kept `heatsink:closed`**, even to a time before the cutover, and so gave a table that refused writes. Now only `restore-all` does, which promises every tag. A standby's backup still gives a standby: it lacks its source's request IDs, and `promote` has the steps for that.

## What held

Six runs of 70 s ended equal. In each, members of both clusters were killed and paused, partitions were split and merged, and about 20 runs of the command were killed, paused and woken, some without a checkpoint. The load had transactions, combined writes, expiry and both kinds of index, and kept coming back during the cutover. Items of 400 KB, and extreme numbers, keys and strings, also arrived whole.

**Tests.** In `e2e/backup/follow_test.go`: `TestASalvagedStandbyIsComparedBeforeItIsCutOver`, the middle of `TestAStreamThatEndsIsAnErrorUntilTheItemsHaveBeenCompared`, and the ends of `TestTablesInUseAreMovedThroughKillsAndEndEqual` and `TestNeitherAnEarlierRunNorARetryFromTheSourceWritesAfterACutover`.
