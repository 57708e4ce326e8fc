# K5: `trust-disks` and `declare-lost` lose writes if a waiting disk is an old copy

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** lost data.

**Promise:** P1.

**What it takes:** with node B dead, A and C acknowledge a write. C is killed, A returns on a copy from before the write, B returns, and `trust-disks` is run. C returns 5 s later with its disk intact.

**Expected:** a counter of 2.

**Got:** 1, with all three nodes up, although C had the write.

**Runs:** 3 of 3. The control, in which the command is not run, passed 2 of 2.

**Cause:** `TrustDisk` (`internal/node/restart.go:89-97`) vouches for any disk. Yet here A never rebooted, and its mark is ahead of its disk, which proves that the disk is old. `internal/node/incarnation/incarnation.go:46` treats that like a missing mark, so the command gives no warning.

**It is open.** No fix has been tried. `TestTrustDisksLosesNoWrite` shows it.
