# H69: without hard links a node was never refilled, and no log said why

An independent tester of the libraries found it.

**How it showed.** On a disk whose `link` fails with EPERM, a node received 820 MB for a partition of 10 MB, and was still not refilled.

**Cause.** A snapshot's files get second names through Pebble's `LinkOrCopy`, which doesn't copy after an error of permission. But EPERM is how Linux says that a file system has no hard links. The receiver only returned the error, and the sender logged it for debugging.

**Fix.** The store rewords that error, so the files are copied. A receiver logs any file of a snapshot that it can't create, and exits at a [failed write](d93-a-write-past-a-hole.md).

**Cost.** On such a file system, a snapshot is written three times.

**Test.** `TestASnapshotIsInstalledWithoutHardLinks`.
