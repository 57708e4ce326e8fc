# F1009: `promote` opened an on-demand table with half of its budget

**Found by** an independent check. It was promoted during `--verify`, and kept a limit of 20,000 where the default is 40,000.

**Cause.** The raise compared `--copy-budget` with the warm throughput of 4,000, and so set a limit below the default.

**Fix.** A followed table whose source has no limit gets none, unless `--copy-budget` is above the usual default, or the cluster's default is seen to be low.

**Test.** `TestAVerificationSetsNoLimitAndBeginsAtTheStart`, in `e2e/backup/standby_test.go`.
