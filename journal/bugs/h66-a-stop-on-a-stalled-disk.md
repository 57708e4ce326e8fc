# H66: a node that was told to stop on a stalled disk never exited

An independent tester of disks found it.

**How it showed.** A disk stalled, and the node got SIGTERM 5 s later. A minute on it was still running. Without the signal it exits after 30 s.

**Cause.** The watch for stalls was one of the node's tasks, and ended with the handover. The last sync, the seal and the closing of the store all come later.

**Fix.** The watch lasts until the store is closed. After the handover it looks at the store's single calls to the disk, so a long compaction that is getting on is no stall.

**Cost.** Two atomic additions for each call that changes the disk.

**Elsewhere.** A start had the same gap ([H86](h86-a-stall-during-a-start.md)).

**Test.** `TestANodeThatIsToldToStopStillGivesUpOnAStalledDisk`.
