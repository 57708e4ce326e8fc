# H1014: an emulator's rollover passed for a salvage

**Found by** an independent check. A source in the region `ddblocal` closed a shard with one child, and the table stopped.

**Cause.** Heatsink was known by that region alone.

**Fix.** It is known by answering a call of its own.

**Test.** `TestOnlyASourceThatKnowsItsCallsIsHeatsinks`, in `internal/cli/importer/shard_test.go`.
