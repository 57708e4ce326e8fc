# H1015: a standby kept its small budget once its source was on demand

**Found by** an independent check. After 25 s of load it was 24 s behind.

**Cause.** Once the modes differed, its budget passed for an operator's.

**Fix.** [Every budget of a followed table](../reconciling-a-standby.md) is the follower's to set, and so is the mode.

**Test.** `TestAStandbyTakesItsSourcesShapeWhateverChanges`, in `e2e/backup/standby_test.go`.
