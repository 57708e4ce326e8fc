# F81: an election after a one-way cut can take over 1.5 s

**Found by** seed 22 of the simulation, once the fix of F61 had reshuffled it.

**How it showed.** A leader stopped hearing its peers, and its partition had no leader for 1.7 s.

**Cause**, from the trace. Two waits add up at the follower with the longer log, which alone could win. A cut of its own had ended 0.8 s earlier.

1. It gave the leader up only after a second, as it does a peer that has not been punctual.
2. It had also judged itself slow during that cut. A node that is unfit to lead waits another 500 ms, so that any other can go first (`stagger` in [`election.go`](../../internal/node/replica/election.go)). The other follower had polled it four times by then, with a shorter log, so that wait was for nobody.

**Wrong guesses.** We first blamed a handover that began just before the cut, and then the follower's grant, which holds it for only 175 ms of a new term.

**Fix.** A replica remembers the last candidate whose log was shorter than its own. If that is the only other live voter, and polled in the last 4 s, an unfit replica campaigns without its wait.

**Cost.** If that voter has caught up since, the unfit one may win, and then hands over.

**Test.** `TestAnUnfitReplicaDoesNotWaitForOneThatCannotWin`, which leaves nothing to chance. Seed 22 showed the bug only at `14935c81`, and seed 5196 at `27c4f313`.
