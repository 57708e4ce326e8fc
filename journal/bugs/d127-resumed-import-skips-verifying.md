# D127: a resumed `import --from` can call a stale copy verified

**Found by** an independent tester of the operator's tools, at `abcc0f6f`.

**How it showed.** A copy was interrupted while it added indexes, and its source was written again. The repeated command succeeded, with 300 items missing or old.

**Cause**, from reading. `tableCopy.run` skips verifying if its checkpoint says that an earlier run has.

**Fix.** Every run that finishes a table verifies it first. The checkpoint's `Verified` now only spares the copying. That costs one more scan of both ends after such an interruption.

**Test.** `TestACopyThatWasStoppedInItsLastStepIsVerifiedAgain` (`e2e/backup`).
