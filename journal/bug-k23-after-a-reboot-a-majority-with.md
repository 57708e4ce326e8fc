# K23: after a reboot, a majority with intact disks can wait for the others

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**A majority with intact disks waits without end after a reboot.** A node or control process reboots unsealed while another is down, or has lost its disk. Or a partition's nodes reboot together while control is down. After most of control's machines have rebooted, `CreateTable` and `ListTables` fail while any two nodes are down, which among 600 will be common. Seals don't help if the holder dies during the reboot, or the replica has only just become a voter.

Two ordinary faults. Source: `docs/promises.md` ("Waits"), `journal/seals.md`, `journal/catching-up.md`. Deliberate, and unmarked. The wait for `CreateTable` is a new limit.

**It is open.** No fix has been tried. It has no test yet.
