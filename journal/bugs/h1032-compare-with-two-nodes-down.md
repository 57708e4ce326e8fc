# H1032: `compare` waited for ever with two nodes down

**Found by** an independent check. It printed "6 replicas are left" until it was stopped, though the runbook says that it fails.

**Cause.** It looked for missing nodes only once nothing was pending, and a replica without a majority is pending for ever.

**Fix.** With two nodes or more down, it stops waiting once five seconds bring no progress, and fails with their names. The nodes go on comparing what they can.

**Test.** `TestCompareFailsWithTwoNodesDown`
