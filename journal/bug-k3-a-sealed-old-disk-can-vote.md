# K3: a sealed old disk can vote after either command

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**A sealed old disk can vote after `trust-disks` or `declare-lost`.** The node that holds the seal is running but cut off, and the command goes around it. A copy of the disk from the planned reboot is put back within 30 minutes. The holder confirms it, and acknowledged writes can be lost.

Loss; a cut and two operator's actions. Source: `journal/seals.md` ("What is not covered"), `docs/runbooks/power-cut.md`. Cause: the holder never hears of the run in between (`internal/node/replica/seal.go`). Commit c68d9b1a covers only holders that the command reaches. The journal names a cure, which is to wait until the seal lapses.

**It is open.** No fix has been tried. It has no test yet.
