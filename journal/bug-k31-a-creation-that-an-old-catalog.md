# K31: a creation that an old catalog cuts short stays stuck too

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**A creation or restore that an old catalog cuts short stays stuck**, and keeps its name until it is deleted. After a power cut its lone replicas keep their nodes unready, and `/readyz` advises `trust-disks`.

An old catalog. Source: `journal/old-catalogs-and-upgrades-checked.md`, where it was shown.

**It is open.** No fix has been tried. It has no test yet.
