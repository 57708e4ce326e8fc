# H1011: a cutover from a global table failed once the writers had stopped

**Found by** an independent check. A stand-in refused to disable the stream, as DynamoDB is reported to. No table opened, and the others had lost their streams.

**Cause.** Nothing looked at the replicas.

**Fix.** The dry run fails, the follower says so when the table is ready, and the cutover refuses before it changes anything. `--cutover --dry-run` now makes the cutover's own checks.

**Test.** `TestAGlobalTableIsRefusedBeforeAnyStreamIsDisabled`, in `e2e/backup/cutover_test.go`.
