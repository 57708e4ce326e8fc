# H1017: a new table with a deleted one's name was never followed

**Found by** an independent check. The operator deleted the old copy as advised, and nothing happened until a restart.

**Cause.** A name that the run had claimed was never tried again.

**Fix.** It is tried again if the source's table is another. The old copy is never deleted unasked. A table that neither end has is forgotten, so `/readyz` recovers.

**Test.** `TestATableThatIsMadeAgainIsFollowedOnceItsOldCopyIsDeleted`, in `e2e/backup/standby_test.go`.
