# D1013: after a restart, a node left nearly all its data out of its disk's use

**Found by** an independent check of 0.5, in 2 runs of 2.

A disk at 64% showed 3% after one ordinary restart. A drain then filled it to 89%, past the limit of 80%, and after a `DeleteTable` it showed -161%. The same figure decides when a disk sheds replicas, and feeds `HeatsinkDiskFilling`.

**The cause.** Items of 512 bytes or more live in Pebble's blob files. `DiskSpaceUsage` adds `BlobFiles.Local.LiveSize`, which Pebble 2.1.7 counts from zero at each start, and which wraps round as old files are deleted.

**The fix.** `Engine.Metrics` puts `BlobFiles.LiveSize` in its place, which Pebble works out from the files' list. The reports to control now go through that method too, so they also count the ring's true size, as the metric did.

We read where Pebble sets the other figures that the engine uses. Tables' sizes and blob files' garbage are rebuilt at a start, obsolete files are found by a scan, and `WAL.BytesIn` is used only as a rate. Blob files that only an open snapshot still holds are not counted, for as long as it is open.

**Test.** `TestBlobFilesCountAsUsedSpaceAfterARestart`.
