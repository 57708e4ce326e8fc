# D31: `status --check` passed for a partition whose leader had come back on an old copy

Found by a tester.

**How it showed.** A partition's leader and one follower lost power. The leader came back on an old copy of its disk, and waited for the follower. Requests got a 503, yet `status --check` passed, and no alert fired.
That check is what allows an operator to wipe the next disk.

**Cause.** The same as [D22](d22-a-leader-that-is-another-store.md)'s, whose fix covered only another store. Control went by the last leader's last word for as long as its address was up. An old copy doesn't know that it led, and so never said that it had stopped.

**Fix.** After a restart or a silence, a node's first full report lists all that it leads, and what control heard before that no longer counts. And a partition is healthy only if control hears from each voter's node, whatever its leader said.

**Cost.** A node that can reach its peers and not control now makes its partitions count as unhealthy.

**Test.** `TestALeaderThatHasComeBackOnAnOldCopyLeadsNothing`.
