# H146: a whole store that was put back passed for an old copy

**Found by** whoever ran the checker of the promises after the fixes of `trust-disks`; the history doesn't say whether that was a tester. [Its scenario `damaged`](../earlier-verdicts.md) needed `--accept-old`. That was put down to the rig, and first listed with [H32](h32-the-way-back-during-a-refill.md).

**How it showed.** Beside a dead peer, a node set its store aside, and the operator put it back whole. `trust-disks --yes` failed, warned that writes would be lost, and asked for `--accept-old`. Nothing was missing.

**Cause.** The empty store that ran in between had replaced the mark, and any store that hasn't reached the mark counted as old.

**Fix.** Until an empty store holds a replica it can promise nothing, so its marks end with its predecessor's last (`incarnation/old.go`). A store that has reached that one is not old. It still has no proof, and asks its peers.
Ignoring any mark of another store was rejected: once the new store has voted, the old one does lack what its node has promised, and an earlier copy of it always does.

**Cost.** One more look-up for each sync of such an empty store. Release 0.3 can't read its mark, and takes it for none.

**Tests.** `TestAStoreThatIsPutBackIsOldOnlyIfItLacksAPromise`, and on real processes `TestAWholeStoreThatIsPutBackIsNoOldCopy`.
