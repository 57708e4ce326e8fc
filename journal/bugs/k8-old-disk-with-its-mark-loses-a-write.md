# K8: an old disk passes for the latest if it returns with its mark

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** lost data.

**Promise:** P103, P9 and P1.

**What it takes:** with node B dead, A and C acknowledge a write. C is killed. A's `--dir` and `--mark-dir` both go back to before the write, as with a machine's snapshot. A and B start, and C returns 8 s later with its disk intact.

**Expected:** a counter of 2.

**Got:** 1, with all three nodes up.

**Runs:** 3 of 3. The control, in which only `--dir` goes back, passed 2 of 2.

**Cause:** a mark that matches the disk is taken as proof that it is the latest (`internal/node/incarnation/incarnation.go:36`).

## The fix

A mark now records the number of the file that it was written to, and is believed only in that file, and only while the file's last change is its last write (`isCopy` in `sys/mark`).
So a mark that is put back as another file, or in place with its dates, proves nothing, and the process asks its peers. It also records when it was written, which gives away a plain `cp` over it (D181). Marks of 0.3 have no number, and are judged by their times alone.

**Tests:** `TestAnOldDiskWithItsMarkLosesNoWrite` and `TestACopyOfAMarkProvesNothing`.

**Cost:** `chown` or `chmod` on a mark makes the next start count as a reboot.

## The limit

A true snapshot of a machine brings back the kernel's memory, and so the very file.

No fix is possible while a restarted process must count at once. Take two histories, in both of which B is down and A's process is killed at a time *t*.

1. C dies too. A and B start. The interface promises that they serve, even if C never returns.
2. A's machine is copied whole at *t*. A starts, and acknowledges a write with C. C dies, the copy is restored, and A and B start.

Every bit that A and B can read is the same in both, so they serve in the second too. The clock doesn't help, since a machine that was suspended shows the same jump. Control could be a third witness only if every write waited for it, and requests must need no control process.

**An independent tester's verdict:** the argument holds for a true snapshot that no hypervisor announces, but not for old bytes written into the file, whose time of change gives them away ([D181](d181-a-mark-copied-in-place.md)).

**A second verdict, by an independent tester (on paper):** no whole fix exists, but the two histories are alike only if nothing else outlives the snapshot. A control process or router that does could remember the last stamp that A reported, with no write waiting for it, and deny A its proof on seeing an earlier one.
That would leave only a write in A's last moment, or a start with no such witness in reach. It has not been tried, and nor has the generation ID by which some hypervisors announce a restore.

## How it ended

The rest is a limit, and not fixed. A witness or a hypervisor's counter would only make it rarer, since the second history needs neither. [The challenge](../limits-challenged.md#k8) has what else was tried.

**Test.** `TestAMarkThatIsRestoredWithTheMemoryIsBelievedUntilAReboot` replaces the marked test.
