# K5: `trust-disks` and `declare-lost` lose writes if a waiting disk is an old copy

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** lost data.

**Promise:** P1.

**What it takes:** with node B dead, A and C acknowledge a write. C is killed, A returns on a copy from before the write, B returns, and `trust-disks` is run. C returns 5 s later with its disk intact.

**Expected:** a counter of 2.

**Got:** 1, with all three nodes up, although C had the write.

**Runs:** 3 of 3. The control, in which the command is not run, passed 2 of 2.

**Cause:** `TrustDisk` (`internal/node/restart.go:89-97`) vouches for any disk. Yet here A never rebooted, and its mark is ahead of its disk, which proves that the disk is old. `internal/node/incarnation/incarnation.go:46` treats that like a missing mark, so the command gives no warning.

## The fix

- **A process that can tell does.** A mark that the disk hasn't reached is proof that the disk is old. A node writes that finding to its disk, so that it outlasts restarts and reboots, and deletes it once control has seen all its partitions healthy (`incarnation/old.go`). Until then it takes no operator's word, and still asks a voter that was declared lost. A control process keeps the finding in its mark, so there it outlasts only restarts.
- **Where none can tell, the command asks first.** Without `--yes`, `trust-disks` and `declare-lost` name the tables at risk and fail. The question is a call of its own, since 0.3 would ignore a new field and go ahead.
- **A certain loss takes its own word.** `--accept-old ADDRESS` is for an old disk whose only witness is gone.
- **`--trust-disk` is deleted.** We first meant to record on the disk that the flag had been used. But an old copy lacks that record, and is just the disk that the flag must not vouch for.

An operator's word still outlasts a restart that the mark proves, since that disk is provably the one that was vouched for.

**Tests:** `TestTrustDisksLosesNoWrite` (whose script now passes `--yes`, so that it still reaches the node), `TestNoCommandVouchesForADiskThatIsKnownToBeOld`, `TestTrustDisksDoesNotVouchForACatalogThatIsKnownToBeOld` and `TestADiskThatIsBehindItsMarkIsOldUntilItHasCaughtUp`.

**Cost:** scripts need `--yes`. A store that is put back after another has run at its address counts as old too, though it may be whole. Nothing changes on a request's path.

## What no command can tell

Let A and C acknowledge a write while B is down. C dies, and A's machine reboots on a copy from just before the write. Compare that with a history in which the power failed just before the write. A's and B's disks and memories are the same in both, and C is silent in both.
Any command that lets A and B serve in the second does so in the first, and loses the write. So the only choices are to wait for C, which is the default, or to ask the operator.

**An independent tester's verdict:** the argument holds, since nothing that A, B or control can read need differ between the two histories.
