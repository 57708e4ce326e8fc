# D1124: a move left a table's announcement behind in silence

**Found by** an independent check. No command mentioned it, and the opened table had none.

**Cause.** The survey never asked.

**Fix.** It asks a source that is Heatsink, and names the announcement as left out. It can't be copied, since only hashes of its keys are stored.

**Test.** `TestOnlyASourceThatKnowsItsCallsIsHeatsinks`, in `internal/cli/importer/shard_test.go`.
