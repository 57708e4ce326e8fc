# H63: a restore that an old catalog has missed never resumes, and `status` shows nothing

**Found by** an independent tester of the operator's tools, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** hang.

**Promise:** P24 and `docs/backups.md`: a restore "never gives up", and `status` and `backups` show what holds it up. `journal/catching-up.md`: a catalog that missed the job "can start it again". Also P62 and P94.

**Takes:** at any time while a restore is loading, control restarts on emptied folders, or on a copy from before the restore (`run --copy`). All nodes stay up.

**Expected:** control takes the table from its nodes, and the restore ends in about 7 s.

**Got:** control takes the table back, but loading never starts again. The table stays `CREATING`, with about 560 of 1,500 items and no `Problem`. `restore-all` goes on waiting. `status --check` passes, with no `Waiting` or `Held up` line. A `CreateBackup` of an unrelated table wakes the restore, which then ends whole within 7 s.

This isn't K31. There a partition lacks replicas, and `status` says so. Here every partition is healthy.

**Runs:** 8 of 8: five with emptied folders (one or three control processes), and three with a copy. The longest wait was 70 s. The control, a plain restart, passed 2 of 2.

**Cause:** `Backups.follow` (`internal/control/controller/backups.go:257`) records the new job while the controller handles nodes' answers. But `Manager.Run` (`internal/control/backups/manager.go:107`) reads the jobs again only on `m.wake`, which only a change to backups (`calls.go:65`) or another job's end (`manager.go:159`) signals. So no goroutine starts, and `HeldUp` looks only at running ones. `restore-all`'s patience needs a `Problem`, so it never gives up either.

**Fix.** The controller's output says when a job has begun, whatever began it, and the manager is woken once that is committed.

**Cost.** None.

**Test.** `TestARestoreResumesAfterALostCatalog`, on real processes.
