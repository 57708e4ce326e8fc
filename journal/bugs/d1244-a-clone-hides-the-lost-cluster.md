# D1244: snapshots that are started after a loss hide the lost cluster, and `--at latest` restores their old items

**Found by** an independent check. Production was lost, and old snapshots of its disks were started once. The runbook then exited 0 with 1 item of 100. Release 0.5 does the same.

**Cause.** `beginLine` goes on from the original's latest manifest, though the clone's partitions are older. `Heads` then drops the original as superseded.

**No fix has been tried.** The partitions' marks could tell a copy from a power cut, and the ancestor could record that, so that both stay listed. That changes the manifest, and a mistake would make one cluster look like two after a power cut, so it needs the tests of faults. See [which cluster is meant](../which-cluster.md).

**Test.** `TestACopyThatStartsAfterTheOriginalIsLostDoesNotHideIt`, marked as failing.
