# D1041: a backlog of 30 s showed as under 3

**Found by** an independent check. The source's clock was two minutes ahead, and the standby had a quarter of 160,000 items.

**Cause.** A page whose last record was dated after it was asked for counted as caught up, even if it was full.

**Fix.** Progress is the moment at which the shard was last caught up, by the command's clock, plus the span of the dates read since. The same run now shows 30.8 s. A short page whose dates are recent or ahead is still taken for the shard's end.

**Test.** `TestTheLagCoversABacklogThatIsDatedAhead`, in `internal/cli/importer/shard_test.go`.
