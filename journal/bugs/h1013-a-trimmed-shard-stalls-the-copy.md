# H1013: a trim at the first listing kept the copy from starting

**Found by** an independent check. It showed 0 items and a growing lag, in every run.

**Cause.** The unlisted parent of the trimmed shard waited 48 hours for a child to be listed, and held the stream's progress at its start.

**Fix.** A shard that has ended and isn't listed holds nothing up. That also frees checkpoints that were stuck.

**Test.** `TestAnEndedShardThatIsNoLongerListedHoldsNothingUp`, in `internal/cli/importer/shard_test.go`.
