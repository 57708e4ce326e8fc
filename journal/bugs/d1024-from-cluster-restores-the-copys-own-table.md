# D1024: in a clone, `--from-cluster ORIGINAL` restored the clone's own items

**Found by** an independent check. A cluster was started from copies of another's disks, and both took writes. The clone's restore from the original succeeded, with the clone's writes.

**Cause.** A cluster took every ancestor's ID for its own, whatever that had shipped since they parted. In a third cluster, an ID that had been gone on from likewise stood for its successor.

**Fix.** An ID now stands for the last manifest that was written under it, and nothing else. See [which cluster is meant](../which-cluster.md).

**Tests.** `TestANamedClusterGivesOnlyWhatItShippedItself`.
