# D1101: after `settle-locks --commit`, restores of healthy tables split acknowledged transactions

**Found by** an independent check of 0.5.

Transactions spanned three tables, and the deciding one was salvaged. After `settle-locks --commit` the two healthy tables agreed, but their restores to a second between the failure and the settling had 883 and 895 items.

**The cause.** The commit time was lost with the deciding partition. The lock's release had none, so its row was dated at the settling, while the other table had the true time. The lock had held the restorable time back, and once it was gone all those seconds were listed.

**The fix.** The leader takes the present time as the commit time, and first logs a misdating from the lock's timestamp to that. The true time lies between them, so every second that is left has the transaction whole or not at all.

A misdating that ends with the next round, as for a guessed clock, would leave a hole if a round came between it and the release. Breaking the window would cost a full copy, and would change what a command does, which needs a level. Both were only reasoned. Histories that were settled under 0.5 are not mended.

**Test.** `TestAnOperatorsCommitGivesUpTheSecondsSinceTheLock`.
