# K12: a schedule can delete the sets of a cluster whose control folders were copied

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**A schedule can delete backups that are still wanted.** A cluster that was started from a copy of another's control folders counts as the same one, and deletes its sets if they share `--backups`. A deleted table's backups also expire with their sets. Only a restore checks a backup's checksums.

Loss of backups; operator's action. Source: `docs/backups.md`.

**It is open.** No fix has been tried. It has no test yet.
