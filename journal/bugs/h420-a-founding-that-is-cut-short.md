# H420: a founding that was cut short could not be resumed

**Found by** [an independent tester](../founding-and-retries-checked.md). The founding was never released.

**How it showed.** Control was killed just as `found --nodes 3` founded the cluster, and was started again on its untouched folder. It said that its catalog was empty, and waited for `trust-disks`. `found` now failed, since "a node has been in a cluster before". `dev` gives that flag, and 2 of the 4 starts that were killed at that moment never came back.

**Cause.** No field says that a catalog is founded. One whose escrow had no origin passed for an empty one that had met a past. But an escrow gets its origin with its first deposit, and that waits for the cluster's level, which control reviewed only twice a second. The controller's tests began with a level, so they never met that state.

**Fix.** A catalog that has ever caught up counts as founded. Its escrow's record shows that already, by its first version. The founding also settles the level, so its deposits go out with its commit, unless a node that the catalog knows has yet to report to a new leader.

**The same kind, in `dev`.** If it was killed while `init` wrote the secrets, every later start took the half-written folder for a whole one, and failed. It now gives that folder its name only once it is whole.

**Tests.** `TestAFoundingOutlastsAnElectionBeforeItsFirstDeposit`, `TestAFoundingsDepositsGoOutWithItsCommit` and `TestSecretsThatWereCutShortAreMadeAgain`.
