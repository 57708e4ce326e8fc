# D6: after any earlier `declare-lost`, one old disk rolled a partition back for good

**How it showed.** While c was away, a partition moved from a to d. Later a died and was declared lost. Later still b came back on a copy from before the move,
beside c, with d out of reach. b and c elected a leader. A strong read found a counter at 1 after two acknowledged writes, and the second write was gone when d returned.

**Cause.** A recovering replica asks every other voter, since a move takes two of them and it may have been one. If a voter had been *wiped*, it asked control in that one's place.
If the voter had been declared *lost*, it asked nobody. The operator had vouched only for the nodes that were waiting then, but the list of lost stores holds for ever.

**Fix.** One rule for every voter that can't vouch, whether it is lost, empty or itself recovering ([D9](d9-forgetful-voters.md)): control's descriptor is needed too (`replica/recovery.go`).

**Cost.** After `declare-lost`, a waiting replica goes on with its next report, which is up to a second later (reasoned). Control has just told the node of the loss, so it is up.

**Tests.** `TestAnOldDiskAsksControlWhenAWitnessHasBeenDeclaredLost`. `TestLostStoreIsNotWaitedFor` and `TestRecoveryWhenOtherDisksAreGone` asserted the old rule, and now give control's word.

**What the operator still vouches for** (reasoned). If a write was only on a and b, a is declared lost, and b is put back to an old copy before the partition has been repaired, both copies are gone, and the partition serves without it.
