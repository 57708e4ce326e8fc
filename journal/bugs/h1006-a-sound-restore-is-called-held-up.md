# H1006: a sound restore was reported as held up, and `restore-all` gave up on it

**Found by** an independent check. While its first step ran, a restore said that its partitions were being created. A step that took over ten minutes raised an alert, and failed the command.

**Cause.** Every restore's first plan fails for a moment, and a problem was cleared only by the end of a step.

**Fix.** A plan's problem ends with the next plan that succeeds. A step's ends once the retry has outlasted the failed try twice over, so a store that goes on timing out still counts. The test of [H108](h108-busy-set-drops-healthy-tables.md) demanded that a plan's problem stay, and now demands that of a step's.

**Tests.** `TestALongStepIsHeldUpOnlyWhileItKeepsFailing`.
