# F139: writes can wait 1.9 s after a one-way cut that closely follows another cut

**Found by** an independent tester of fixes, at `b12e3428`, in the shape of [F81](f81-a-slow-election-after-a-one-way-cut.md). Release 0.3 does the same.

**How it showed.** A follower was cut off for 1 to 2.5 s. Then, 0.8 s after that was mended, no node could reach the leader's port. The longest wait was 1.80 to 1.93 s in about half of 54 rounds, where 1.5 s is promised.
With 7 s between the faults it was 1.05 s. Nothing was lost or refused: `e2e/scripts/links/quiet_writes_wait_after_faults.py deaf`.

**Cause.** Not established. In one slow round, the follower that had been cut off gave the leader up after 2.8 s, and the other after 0.4 s. So its link probably still counted as late, which earns a peer that goes on sending a reprieve (`peers/tracker.go`).

**It is open.** No fix has been tried. `TestNoWriteWaitsLongForADeafLeaderAfterAnotherCut` is marked as expected to fail.

**In the simulation.** Shorter [gaps between inquiries](../checking-every-throttle.md#what-was-built) reshuffled seed 1000620092 into this shape, and a later change reshuffled it out again. The follower whose cut had ended 1.5 s earlier gave the deaf leader up after 1.0 s, and the other after 0.35 s. A quiet key's writes stopped for 1.8 s.

A [change to baselines](../slow-crowds-with-pools.md) reshuffled seed 22 into it, and a later change out of it again. The leader turns deaf 3 s after a follower's cut, both followers give it up after 1.1 to 1.2 s, and a quiet key's writes stop for 1.6 s. They had all been admitted. Of 400 other seeds, 850240 alone broke that promise, with the change and without.
