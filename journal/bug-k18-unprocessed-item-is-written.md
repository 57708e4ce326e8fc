# K18: an item that a batch returned as unprocessed can be written

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** wrong answer.

**Promise:** P18.

**What it takes:** a batch under its own ID is held back, as by a proxy. The client's clock goes back 5 s, and its retry returns a hot item as unprocessed. The first attempt then arrives.

**Expected:** the item is not written.

**Got:** it is: 10 of 10 in the first run.

**Runs:** 3 of 3. The control, in which the clock goes forward, passed 2 of 2.

**Cause:** attempts are ordered by their signatures' dates (`internal/router/dynamo/attempts.go:58`, `internal/node/partition/denials.go:147`).

**It is open.** No fix has been tried. `TestNoUnprocessedItemIsWritten` shows it.
