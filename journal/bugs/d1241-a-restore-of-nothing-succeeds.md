# D1241: `restore-all` of an empty set succeeded

**Found by** a review of the design. A new cluster's schedule makes an empty set at once, which is the newest. Restoring it printed "Restored 0 tables", and exited 0.

**Cause.** An empty plan had no failures.

**Fix.** It is now an error, in a dry run too. See [which cluster is meant](../which-cluster.md).

**Tests.** `TestARestoreOfNoTableFails`.
