# D5: one corrupt copy of the catalog replaced the good ones in a rolling reboot

**How it showed.** One bit flipped in the elected control process's database. It served from memory and noticed nothing. The three machines were then rebooted in turn, the elected one last.
Each follower was sent the corrupt file and deleted its own. After the third reboot every table was lost.

**The cause.** The digest of the records was checked at an election, and for a member that wasn't running, but not when a copy travelled. etcd installs whatever snapshot arrives.
That has a second case with no reboot in it: a follower that has fallen behind the log is sent the file too, and etcd overwrites its database in place.

**The fix.** Both cases pass through one place, the request that carries a snapshot to the peer port, which we serve. `catalog/copies.go` writes the database to a temporary file, checks it, and only then hands it to etcd.
A receiver that refuses a copy asks the leader to verify its own file. If that is damaged the leader leaves, and the others go on from their good copies.

The first idea was to check in `Join`: the leader before it admits a process, and the joiner before it deletes its old log. That misses the follower that has fallen behind, and costs the leader a read in every join.

**The cost.** Each snapshot is written and read once more by its receiver, and needs room for one more copy of the database while it arrives. With a damaged leader, control is down until the catalog has been founded anew, which takes a few seconds.
Damage that nobody reads is still found only at that process's next start or election.

**The tests.** `TestOneCorruptCopyDoesNotSpreadInARollingReboot`, `TestACorruptCopyDoesNotSpreadToAFollowerThatIsBehind`.
