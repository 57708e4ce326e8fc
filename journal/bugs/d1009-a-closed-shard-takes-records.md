# D1009: a shard that was listed as closed took new records

**Found by** an independent check. A leader was paused just as a stream's shards doubled. A consumer then began at `LATEST` in every open shard, and missed the next 1.9 s of writes, or 5.7 s if the leader was cut off from control.

**Cause.** `DescribeStream` showed an era's shards as closed once the catalog had the next era. But a partition files in the old one until it has logged the new. Disabling a stream waited for that, and resharding and salvage didn't.

**Fix.** A shard is shown as closed once its era has the stamp that says every partition has left it. That is now the only rule, for disabled streams too. The consumer missed 0 of 310 writes.

The children are still listed at once, so for that time a shard and its children are all open. Hiding them would look more like DynamoDB. But a shard ends as soon as its own partitions have left the era, and its consumers would then find no child for as long as any other partition was down (reasoned).

**Test.** `TestAShardIsShownAsClosedOnlyOnceEveryPartitionHasLeftIt`.
