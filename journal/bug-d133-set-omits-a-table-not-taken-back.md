# D133: after an old catalog and `declare-lost`, a schedule can delete every backup of a partly lost table

**Found by** an independent tester of the operator's tools, at `abcc0f6f`.

**How it showed.** Three nodes were lost, the catalog went back to before a table, and the nodes were declared lost. Sets then left the table out, counted as complete, and pruned all its backups.

**Cause**, from reading. A set lists only the catalog's tables, and a table that can't be taken back holds nothing up.

**It is open.** No fix has been tried. `TestAScheduleKeepsTheBackupsOfAPartlyLostTable` shows it.
