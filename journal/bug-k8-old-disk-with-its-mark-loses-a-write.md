# K8: an old disk passes for the latest if it returns with its mark

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** lost data.

**Promise:** P103, P9 and P1.

**What it takes:** with node B dead, A and C acknowledge a write. C is killed. A's `--dir` and `--mark-dir` both go back to before the write, as with a machine's snapshot. A and B start, and C returns 8 s later with its disk intact.

**Expected:** a counter of 2.

**Got:** 1, with all three nodes up.

**Runs:** 3 of 3. The control, in which only `--dir` goes back, passed 2 of 2.

**Cause:** a mark that matches the disk is taken as proof that it is the latest (`internal/node/incarnation/incarnation.go:36`).

**It is open.** No fix has been tried. `TestAnOldDiskWithItsMarkLosesNoWrite` shows it.
