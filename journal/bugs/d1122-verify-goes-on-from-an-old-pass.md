# D1122: `--verify` went on from an earlier run's pass

**Found by** an independent check. A dispute was settled during a verification, and the command was restarted with `--verify`. It said "verified" of a table that lacked the item.

**Cause.** The flag began a new pass only if the last had ended.

**Fix.** It always begins again, unless the first copy is unfinished. A run without the flag still resumes.

**Test.** `TestAVerificationSetsNoLimitAndBeginsAtTheStart`, in `e2e/backup/standby_test.go`.
