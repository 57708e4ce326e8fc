# K13: no command recovers a partition from its one surviving replica

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**Two of a partition's three disks are lost or rolled back before a repair.** This is beyond the brief's promise. But if two are gone, no command brings the partition back from the third. If two nodes set their stores aside, the only copies of the latest writes may be in `damaged-*`.

Loss; several faults. Source: `docs/runbooks/power-cut.md`, `docs/runbooks/disks.md`.

**It is open.** No fix has been tried. It has no test yet.
