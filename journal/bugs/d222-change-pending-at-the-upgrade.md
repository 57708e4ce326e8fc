# D222: a change that is pending as the upgrade is finished never reaches the escrow

**Found by** a reader of [the escrow](../escrow.md), as a lead. It was shown on the controller, and not on real processes.

**How it showed.** A budget was changed at level 3, and no partition had logged that when `upgrade --finish` was acknowledged. The catalog then went back to an old copy, and the change was undone.

**Cause.** A change was marked for the escrow only as it was made, and only if there was an escrow then.

**Fix.** A new escrow begins with every change that is still under way.

**Cost.** Those changes wait once for the keepers.

**Test.** `TestAChangeThatIsPendingAsTheUpgradeIsFinishedIsKept`.
