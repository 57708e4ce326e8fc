# D1031: the runbook for a bad deploy left the live tables without deletion protection

**Found by** an independent check. It has the operator turn the protection off, delete the table and restore it. The restored table was unprotected, and the throwaway copy protected.

**Cause.** A restore takes the table's latest settings, as in DynamoDB, and the step before had just changed those.

**Fix.** The runbook now turns the protection on again. Restoring it by itself would take a history of settings, which the store doesn't keep.

**Tests.** None, since only the document has changed.
