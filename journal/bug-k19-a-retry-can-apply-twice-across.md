# K19: a retry can apply twice across the upgrade from 0.2

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**A retry can apply twice across the upgrade from 0.2.** A table that 0.2 restored has no record of its last writes' IDs. Only a written step says to wait 25 minutes. For 0.2's backups that 0.3 restores, the guard depends on a file's date.

Wrong answer; operator's action. Source: `docs/upgrading.md`, `docs/backups.md`.

**It is open.** No fix has been tried. It has no test yet.
