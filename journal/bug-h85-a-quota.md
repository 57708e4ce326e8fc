# H85: under a quota, no room is kept for deleting

An independent tester of disks suspected it, from reading the code behind [H62](bug-h62-no-inodes.md). It is open.

**How it shows.** On a test's disk that refuses writes beyond 40 MiB and reports far more as free, the store takes writes into the room that a deletion needs. No real quota was tried.

**Cause.** The reserve goes by `statfs`, which doesn't show a user's or a group's quota. Nor is a ballast taken, since the disk never seems nearly full. By reading, a write that meets the quota waits and loses nothing.

**What a fix needs.** The node would ask `quotactl_fd` for its user's and its group's limits, and take the least. That has not been tried.

**Test.** `TestADiskIsFullBeforeItsQuotaRunsOut`, which is marked as failing.
