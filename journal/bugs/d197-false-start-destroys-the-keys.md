# D197: one start on an empty folder destroys the access keys of the true catalog

**Found by** an independent tester of old catalogs, at `c780d16c`.

**Promise:** P41. It came with the escrow: `27c4f313` passes.

**How it showed.** After a full stop, control started on an empty folder, as it would with its volume unmounted. Of six nodes, only two with new disks were up. Control was then restarted on its true, latest folder, and all nodes started.
Every access key but the first was gone, though the catalog and four keepers had held them.

**Cause.** The false start took itself for a new cluster, and left its one key with the two nodes, under a higher version. `Escrow.catchUp` takes the highest version of any lineage, and `takeKeys` drops the keys that it lacks, though none was revoked. The keepers' copies are then overwritten.

**Script.** `experiments/escrow/false-start-destroys-the-keys` (at `539f7ade`). With `--control` there is no false start, and it passes.

**Fix.** Each deposit names its escrow's origin, and the earliest is the cluster's. A later one only adds its keys.

**Cost.** An emptied catalog gives the nodes 3 s to report, even if it has heard all the keepers that it knows of.

**Test.** `TestAFalseStartOnAnEmptyFolderReplacesNoKey`.
