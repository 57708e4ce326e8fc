# K3: a sealed old disk can vote after either command

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. An independent tester of the promises later showed it on real processes, with `e2e/promises/run case-sealed-copy`.

**A sealed old disk can vote after `trust-disks` or `declare-lost`.** The node that holds the seal is running but cut off, and the command goes around it. A copy of the disk from the planned reboot is put back within 30 minutes. The holder confirms it, and acknowledged writes can be lost.

Loss; a cut and two operator's actions. Source: `journal/seals.md` ("What is not covered"), `docs/runbooks/power-cut.md`. Cause: the holder never hears of the run in between (`internal/node/replica/seal.go`). Commit c68d9b1a covers only holders that the command reaches. The journal names a cure, which is to wait until the seal lapses.

## The fix

The run in between can tell, since the seal is on its own disk. It used to forget the seal as it loaded. Now the seal stays there until its holder has answered this run, has left the group, or must have let it lapse: 31 minutes after the run's start.
Until then neither command has any effect on that replica (`reviewSeal`). So no run makes a promise while the holder would still confirm the seal to another. `trust-disks` says how long is left.

Making the whole command wait would have added half an hour to every power cut. Taking a refused connection as proof that the holder is dead would be quicker, but a firewall gives the same answer.

**Test:** `TestNoSealedCopyCountsAfterAnOperatorsWord`, for both commands. `TestAnOperatorsWordCountsAtOnceIfTheHolderHasAnswered` shows that nothing else waits.

**Cost:** if the holder dies during the planned reboot and stays down, their shared partitions stay down for up to 31 minutes despite the command. A restart of the waiting node begins that time again. Any node at the holder's address ends it, even an empty one.
