# S15: a revoked key can split partitions until its router hears from control

**Found by** an independent tester of access and limits, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** security (minor). **Promise:** P59. `docs/security.md` says that a revoked key "can change no table or key even before" its router hears from control.

**It takes** a router that has yet to hear of the revocation. The script pauses it during the revocation, and then stops control.

**Expected:** `SplitPartition` fails, like the key's other changes.

**Got:** 20 of 20 calls succeed, 4 s after the revocation was acknowledged. The table goes from 1 partition to 21. No limit applies to their number.

**Runs:** 2 of 2. In the control the router hears of the revocation, and no split is made.

**Cause:** `internal/router/dynamo/operator.go`, `operatorCalls.split`. Only a key with a limit on partitions calls `ReserveSplit`. Any other never meets control's `Keyring.Admit`. Splits without control are deliberate, but the documents don't except them from this promise. Nodes record revocations, and could check the caller.

**Fix.** The router sends the key's fingerprint with the split, and the leader's node checks it against the revocations that it keeps. Asking control would have been simpler, but splits are promised to work without it.
Control sends a revocation to every node that it reaches. If it has reached neither the router nor the leader, nothing on the call's path knows of it, as for a write.

**Cost.** One lookup for each split. A node of 0.3 ignores the fingerprint.

**Test.** `TestARevokedKeySplitsNothing`, on real processes.
