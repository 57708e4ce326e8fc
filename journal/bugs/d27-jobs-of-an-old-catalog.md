# D27: an old catalog's jobs overwrote a restored table, and a finished backup

Found by a tester, who was attacking [D23's fix](d23-settings-that-the-catalog-lost.md). That fix had opened the way for the first case, and never shipped without this one.

**How it showed.** A control process set its catalog aside while a job was under way. The job ended, clients wrote, and the operator then went back to that catalog.

- After a restore, 179 of 200 acknowledged puts were back at the backup's values, and 17 of 20 deleted items were back.
- After a backup, the same backup was made again from the table's present items, and its first files were deleted.

**Cause.** A job took the catalog's word that it was unfinished. Partitions that have opened refuse loads, but control now overruled them with the catalog's settings, which said that the table was being restored.

**Fix.** A job first looks at what it makes. A partition reports that it has opened, which none does until all are loaded, and that ends the restore. A backup that has a summary is finished.

**Cost.** One more read of the store as a backup begins, and a field in partitions' reports. By reasoning, a backup that had been deleted since is written again, stays unlisted, and leaves files under `data/`.

**Tests.** `TestARestoredTableThatHasOpenedIsNotLoadedAgainByAnOldCatalog` and `TestAnOldCatalogsJobDoesNotWriteAPublishedBackupAgain`.

**What attacks on the fix found**, by two more testers.

- If control's folder was mounted only after the old job had looked for the summary, the backup was still overwritten. The job now looks again before it seals (`TestAnOldCatalogsJobSparesABackupInAFolderThatIsMountedLate`).
- One false report under a stolen node certificate ended a restore, and the table opened with 171 of 3,000 items. Such a report must now be confirmed, like any other that changes the catalog (`TestAFalseReportEndsNoRestore`).

None of 25 restores under faults ended early.
