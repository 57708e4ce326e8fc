# H1487: `--at latest` failed beside an unrelated cluster's set from below level 6

**Found by** an independent check of [D1484](d1484-a-stalled-history-keeps-a-set-out.md)'s fix, on real processes, in 2 runs of 2. It was never released.

**How it showed.** A cluster of 0.5 shared the store, and made a set of other tables 190 s after the loss. `restore-all --at latest` restored nothing.

**Cause.** Every set without a label counted as the lost cluster's.

**Fix.** Such a set counts only if it holds a table with one of the names to be restored, as in [D1486](d1486-a-newer-set-under-another-id.md). If it does, the command still fails and gives the time for `--at`, since it can't tell whose the set is.

**Test.** `TestAStalledHistoryDoesNotKeepANewerSetOut`.
