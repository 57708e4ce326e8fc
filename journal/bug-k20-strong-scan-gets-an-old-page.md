# K20: a strong `Scan` can get an old page if its client reuses an invocation ID

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** wrong answer.

**Promise:** P17.

**What it takes:** a `Scan` is refused for its budget, and every item is then overwritten. A new strong `Scan` reuses the invocation ID, and reaches that router as `attempt=2`.

**Expected:** the new items.

**Got:** all 64 as they were before.

**Runs:** 3 of 3. The control, in which the second call has its own ID, passed 2 of 2.

**Cause:** the router keeps a refused page for any later attempt under that ID (`internal/router/dynamo/pages.go:120`).

**It is open.** No fix has been tried. `TestAStrongScanGetsNoOldPage` shows it.
