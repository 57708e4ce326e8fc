# K28: a partition without a majority keeps its transactions' items locked in healthy ones

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**One partition without a majority locks items in healthy partitions.** Its transactions' other items get a 503 for writes and strong reads. So do strong queries of their keys, and scans of their partitions. Wholly full disks do the same.

Several faults. Source: `docs/transactions.md`.

**It is open.** No fix has been tried. It has no test yet.
