# H13: a node with its proof waited for a dead peer, for a piece that came by snapshot

**How it showed.** b is down, and the others are restarted. A partition splits, b returns too far behind for the log, and c dies. b's replica of the piece waited for c, to rule out an old disk.

**Cause.** A piece names the last run of each member that the splitting leader knew. That leader had never seen b, so it named a run from before b's last reboot.
A piece that b makes by applying the split inherits its parent's recovery. One that came by snapshot had nothing to inherit from.

**Fix.** A replica that has recovered knows of every split from before its node's incarnation. So a partition that begins in its range at a later generation was born since, and the disk can have forgotten nothing of it.
An empty replica looks for such a parent on its store. A parent that gives up its range, to a snapshot, a yield or a removal, leaves the range and its generation in a record of the table,
which holds for that incarnation only ([`vacated.go`](../../internal/node/shard/group_vacated.go)).

**Cost.** One more record for a table on a store that has missed a split or a merge. It gains an entry only for hashes that it doesn't cover yet, and starts again after a reboot.

**Tests.** `TestANodeWithProofCountsForAPieceThatComesBySnapshot` and `TestAProofCountsForAPieceThatComesBySnapshot`.
`TestAnOldDiskDoesNotCountForAPieceThatItHasForgotten` fails if the parent's recovery, its range or the incarnation is left unchecked.

**Attacked, and held.** In random runs with reboots and old disks, each of about 100 partitions that a store took for newborn was checked against when it was really born. None was older than the node's incarnation.
