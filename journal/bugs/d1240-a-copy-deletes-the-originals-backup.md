# D1240: deleting a `FAILED` backup in a copy of a cluster deleted the original's

**Found by** a review of the design. A copy shows as failed what the original is still making, which invites deleting it. The original then saw the tombstone, and ended as if it had published.

**Cause.** The rule that only one founding writes under a backup's ID left out deletions.

**Fix.** Deleting what another founding left unfinished only drops the catalog's record. So after a real power cut its files stay until they are deleted by hand, and a failed set's finished backups must be deleted one by one. See [which cluster is meant](../which-cluster.md).

**Tests.** `TestACopyThatDeletesWhatHasFailedLeavesTheOriginalsWork`.
