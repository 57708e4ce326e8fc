# D711: `trust-disks` could pass an old copy of the catalog in a process's first moments

**How it showed.** `TestTrustDisksDoesNotVouchForACatalogThatIsKnownToBeOld` failed once on a busy machine, and passed eight more runs. The old copy was founded as the catalog 0.6 s after its process started, with no `--accept-old`. The missing table came back from the nodes, so nothing was lost in that run.

**Cause** (from the code, and the 43 ms between that log's lines). A control process takes calls before it has read its logs, and until then seems to have none. So the operator's word was recorded as one for an empty disk, which needs no `--accept-old`. It then counted for the log that turned up.

**Fix.** Such a word is dropped if the log is known to be old. The process goes on waiting, and the next `trust-disks` names it.

**Test.** `TestAWordThatComesBeforeTheLogsAreReadPassesNoOldCopy` gives the word first. `e2e/scripts/catalog/trust_disks_races_an_old_catalog.py` shows the race itself on real processes, within ten rounds before the fix.
