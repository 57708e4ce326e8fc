# D133: after an old catalog and `declare-lost`, a schedule can delete every backup of a partly lost table

**Found by** an independent tester of the operator's tools, at `abcc0f6f`.

**How it showed.** Three nodes were lost, the catalog went back to before a table, and the nodes were declared lost. Sets then left the table out, counted as complete, and pruned all its backups.

**Cause**, from reading. A set lists only the catalog's tables, and a table that can't be taken back holds nothing up.

**Fix.** A set also lists the tables that only the nodes know of. It waits ten minutes for one, as for any table that is down, and then ends as `INCOMPLETE`. Such a set takes no older one's place, so the table's backups stay until it has been taken back or deleted.

**Cost.** A set can take ten minutes longer, and older sets stay meanwhile.

**Test.** `TestASetWantsATableThatOnlyTheNodesKnowOf` (`internal/control/controller`).
