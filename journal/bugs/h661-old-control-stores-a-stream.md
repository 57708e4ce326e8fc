# H661: a stream that was asked for in mid-upgrade was ignored, or crashed the new control at every start

**How it showed.** A script asked for a stream after each restart of a roll from 0.4 and back. While a router was new and control was of 0.4, `UpdateTable` answered 200 and enabled nothing. `CreateTable` answered with a stream dated 1970. Once control had been upgraded, it panicked on that table as soon as it was elected.

**Cause.** Only control checked the level, and control of 0.4 knows no streams. It ignores an unknown field of an update. But it stores a new table's description as it came, with the field in which the router asks for a stream. Its successor read that as a stream with no era.

**The fix.** A router passes on no `CreateTable` or `UpdateTable` whose message holds a field of a level that the cluster lacks (`router/levelled.go`). That covers later features too. It asks control for the level before it refuses, so a call right after `upgrade --finish` is served.

**What it costs.** Such a rejection isn't recorded under the call's request ID. A copy that is held up until the upgrade is finished can still take effect.

**Tests.** `TestNoStreamIsAskedOfControlBeforeTheUpgradeIsFinished`, and `TestOldControlTakesNoStream` with the real 0.4.
