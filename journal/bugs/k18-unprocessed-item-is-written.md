# K18: an item that a batch returned as unprocessed can be written

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** wrong answer.

**Promise:** P18.

**What it takes:** a batch under its own ID is held back, as by a proxy. The client's clock goes back 5 s, and its retry returns a hot item as unprocessed. The first attempt then arrives.

**Expected:** the item is not written.

**Got:** it is: 10 of 10 in the first run.

**Runs:** 3 of 3. The control, in which the clock goes forward, passed 2 of 2.

**Cause:** attempts are ordered by their signatures' dates (`internal/router/dynamo/attempts.go:58`, `internal/node/partition/denials.go:147`).

**Fix.** A later date doesn't show that the client has heard the answer, but a smaller batch does: some item was processed, so the unprocessed ones are fewer. A bar now also holds the size of its batch, and stops every batch under that ID that is as large, at any date.
The size is one more byte in the bar's record, which 0.3 ignores.

Barring every date for every batch was simpler. But `heatsink import` sends its unprocessed items under the same ID, on purpose, and would have waited half an hour for them.

**Cost.** A client that repeats a whole batch under its ID gets the same items back as unprocessed, until the ID is forgotten. Its requests are those of the bug, so no fix could spare it. One older test did that, and now leaves the item unwritten by a fault.

**Test.** `TestAnUnprocessedItemIsWrittenOnlyByASmallerBatch`.
