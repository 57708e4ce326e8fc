# D1039: a write just before a cutover applied twice

**Found by** an independent check. An overlooked writer made one write under a UUIDv7 just before the source was closed. Its retry applied again at the target, in 18 cutovers of 18.

**Cause.** The opening is dated 2 s early, on the strength of a wait for quiet. That wait judged by what had been read so far, and the last record was read after it.

**Fix.** A table opens no sooner than 3 s after its last record was applied: 2 s for the early date, and 1 s for a writer's clock. The wait is on the command's monotonic clock. A cutover without a late write still takes 3.2 s, and one with such a write opens 3.6 s after it.

**Test.** `TestTheSourcesLastWriteIsNotAppliedAgain`, in `e2e/backup/cutover_test.go`.
