# H85: under a quota, no room is kept for deleting

An independent tester of disks suspected it, from reading the code behind [H62](h62-no-inodes.md). It is partly fixed.

**How it shows.** On a test's disk that refuses writes beyond 40 MiB and reports far more as free, the store takes writes into the room that a deletion needs. No real quota was tried.

**Cause.** The reserve goes by `statfs`, which doesn't show a user's or a group's quota. Nor is a ballast taken, since the disk never seems nearly full. By reading, a write that meets the quota waits and loses nothing.

**The fix.** At each look at the disk the node asks `quotactl_fd` for its user's and its group's limits, of bytes and of inodes, and takes the least. That costs four more system calls for each look.
The call follows the kernel's header, and **has met no real quota**, since the kernel that we test on supports none.

**What is open.** The kernel doesn't know an NFS server's quota, and has that call only since Linux 5.14. Probing by allocating a reserve's worth would find any quota, but it would fill a nearly full disk for everybody else at each probe (reasoned).

**Tests.** `TestADiskIsFullBeforeAQuotaThatTheKernelKnowsRunsOut`, with the call replaced. `TestADiskIsFullBeforeItsQuotaRunsOut` stays marked.
