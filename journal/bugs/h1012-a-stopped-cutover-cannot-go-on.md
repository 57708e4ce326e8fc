# H1012: a cutover that was stopped while it compared couldn't be run again

**Found by** an independent check. Each message advised a command that failed, and both tables stayed closed.

**Cause.** A cutover knew its own comparison by the tag being `ready`, and a follower that saw the stream end had made it `stale`.

**Fix.** Without a stream, any unfinished comparison is the cutover's to make.

**Test.** `TestACutoverThatIsKilledWhileItComparesGoesOn`, in `e2e/backup/cutover_test.go`.
