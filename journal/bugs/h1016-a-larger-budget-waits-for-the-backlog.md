# H1016: a larger budget wasn't followed under the load that needed it

**Found by** an independent check. The source went from 1,000 to 12,000. After 90 s the standby had 2,100, and was over 70 s behind.

**Cause.** Settings were read only once the stream had caught up, which it couldn't without them.

**Fix.** [Surveys have their own timer](../reconciling-a-standby.md), and slow writes bring one forward. The same run has 12,000 at 30 s, and a lag of 0.2 s.

**Test.** `TestNoSettingOfAStandbyKeepsOutItsSourcesItems`, in `e2e/backup/standby_test.go`.
