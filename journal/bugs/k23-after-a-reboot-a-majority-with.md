# K23: after a reboot, a majority with intact disks can wait for the others

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**A majority with intact disks waits without end after a reboot.** A node or control process reboots unsealed while another is down, or has lost its disk. Or a partition's nodes reboot together while control is down. After most of control's machines have rebooted, `CreateTable` and `ListTables` fail while any two nodes are down, which among 600 will be common. Seals don't help if the holder dies during the reboot, or the replica has only just become a voter.

Two ordinary faults. Source: `docs/promises.md` ("Waits"), `journal/seals.md`, `journal/catching-up.md`. Deliberate, and unmarked. The wait for `CreateTable` is a new limit.

## Why the wait stays

Each wait has a twin history, in which the running processes hold and hear exactly the same, and serving would lose an acknowledged write. A, B and C are the voters, and A has rebooted with no seal. An old copy may be put back during any reboot, and nothing on it shows that.

| the wait | its twin |
|---|---|
| C is down | B was cut off for a moment, A and C acknowledged a write, and A came back on a copy from just before. B can't rule that out by having seen C fall silent first, since C may only have been cut off from B |
| C has lost its disk | The same, and then C was wiped. The write is gone, and serving would hide that from the operator, who may still have A's latest disk |
| The holder of A's seal has died | A had already run again, and that run acknowledged a write with the holder |
| A and B have both rebooted, and control is down | A and B moved the partition to other nodes while C was cut off, and both came back on copies from before ([D9](d9-forgetful-voters.md)) |

The first holds for control's processes too. So whatever ends one of these waits without more evidence lets an old disk vote, and we keep them. A mark, a seal or an operator's word is that evidence.

The proof assumes that A and C may commit without B, as they must if any majority is to serve. It leaves one gain open: where C has long been dead, A could promise B beforehand to commit nothing with C ([fencing](../old-disks.md#the-price)). That was not tried, and wouldn't help after a power cut.

An independent tester of old catalogs, who read this, judges that the twins prove the four waits in the table, but not that of `CreateTable` and `ListTables`, which a catalog could skip once the [escrow](../escrow.md) has shown that it missed nothing.

**That was tried, and undone.** The roll call counted as over once the escrow had shown no missed call. But the keepers' disks can go back with the catalog, as when most machines return from one set of snapshots, and the escrow then shows just the same.
With the three nodes of a later table down, control gave that table's name to another (`TestNoNameIsFreeBesideAbsentNodesThoughTheKeepersHaveGoneBackWithTheCatalog`, which is kept). `TestNoNameIsGivenOutWhileTwoNodesAreUnheard` failed too.
So the wait is needed wherever the keepers have rebooted too. Where only control has, keepers that have proved their disks could end it. That has [since been built](../proven-keepers.md).

**It stays open.** `TestARebootedNodeCountsBesideADeadOne` is marked for it, and `TestOldDiskWaitsForTheOnlyWitness` is its twin.
