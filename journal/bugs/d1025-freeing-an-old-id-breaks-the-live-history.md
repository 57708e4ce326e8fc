# D1025: freeing the files of an ID from before a power cut destroyed the live history, unnoticed

**Found by** an independent check. A power cut gave the cluster a new ID. The manual said to delete the files of an ID that no running cluster has. Every restore then failed, while the listed times grew and `status --check` passed.

**Cause.** The new line's only base lay under the old ID. No command showed that, and rounds only add files, so nothing missed it.

**Fix.** `heatsink backups` shows the IDs that each cluster needs, and the manual goes by that. Control looks for bases in the background, copies a table again if its newest has gone, and says so in `status`. See [which cluster is meant](../which-cluster.md).

**Tests.** `TestAClusterNamesTheEarlierIDsThatItNeedsAndNoticesTheirFilesGo`.
