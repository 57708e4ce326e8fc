# H62: with no inodes left, deleting freed nothing and a restart hung

An independent tester of disks found it.

**How it showed.** Plain writes used up the 150 inodes of three small disks, with 1 GiB still free. Deletes were refused, `DeleteTable` freed nothing, and after a restart reads stopped too.

**Cause.** The reserve counted only bytes. A store must make files before it can remove any.

**Fix.** 256 inodes are reserved, or a third of all if that is less. Free inodes are converted to bytes at the rate that makes those equal to `--reserve`, and the smaller figure counts. So every rule for a full disk applies as it is.
In the tester's case writes now stop with 50 inodes free, and resume within 3 s of `DeleteTable`.

**Cost.** One more `statfs` at each look at the disk.

**What is open.** A user's quota doesn't show in `statfs`, so no reserve is kept under one ([H85](h85-a-quota.md)).

**Test.** `TestADiskIsFullBeforeItsInodesRunOutAndADeletionFreesThem`.
