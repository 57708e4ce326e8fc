// Package replica keeps one copy of one partition in step with the others.
//
// It drives the Raft library without that library's clock. A node holds thousands
// of replicas, nearly all idle, so nodes watch each other and replicas stay silent:
// a follower campaigns only when its leader's node is found dead or restarted, and a leader
// sends heartbeats only to a follower that has fallen behind. A busy node is therefore
// never mistaken for a dead one.
//
// A disk may be an old copy of itself. Unless the node can prove otherwise (package
// incarnation), or a peer can (seal.go), a replica takes no part until the other voters have
// told it what it may have forgotten.
//
// # Parts
//
// Begin with Flush (replica.go), which drives everything else. A Replica hands each event to
// the part that it concerns, and no part knows the Replica.
//
//	core              Raft itself, which the roles below share
//	  raftLog           the entries
//	  stateMachine      what they have made of the partition
//	  syncQueue         messages that wait for the disk
//	  sharedLog         what it knows to be on its leader's disk too (syncfirst.go)
//	  seals             its own proof for after a reboot, and those that it holds for others
//	contacts          whom it can write to
//	recovery          what it may have forgotten
//	election          whom it follows or votes for
//	  search            when it next campaigns
//	  grant             what it has promised its leader
//	Leader            one term as the leader: proposals, transfers, moves (confchange.go)
//	  followers         how far each has got, and the rebuild of one that needs a snapshot
//	    backlog           what becomes of the entries that one lacks, where disks are full
//	  lease             until when it may mint tokens
//	  reads             the rounds that confirm strong reads, by the follower that answers first (answers.go)
//	  Undecided         what it can't read, if it must serve reads without a commit
//	  partitionClock    the time by which request IDs are forgotten
//	  lag               whether its own disk holds the group up
//
// # Terms
//
//   - A replica is uninitialized while it knows that it is a member, and may vote, but has no data.
//     One that has missed a split becomes so again if it yields its hashes to a piece (yield.go).
//   - The founder of a new group leads it without an election (life.go).
//   - A leader is established once it has applied all that
//     earlier leaders committed, and stranded while it is out of touch with its majority.
//     It is read-only while it can't be established for want of a follower with room (undecided.go).
//   - A transfer passes leadership to a transferee.
//   - A follower grants its leader a lease for as long as its node has promised not to give the leader's
//     node up for dead. Only the minting of tokens relies on that. A leader that doubts a
//     follower stops counting on it until it has answered again.
//   - A recovery request asks a replica what it knows of the group (ask.go). The best log
//     in the responses is the floor of a replica that is recovering.
//   - A replica may be told by anybody that an entry in its log is committed (committed.go).
//   - A stranger is a replica that has written to this one, and that its descriptor doesn't name.
//   - A tombstone is what a removed replica leaves, and its proof is the descriptor that removed it.
//     A store keeps one for each partition that has left it, for as long as that exists: an old disk may
//     come asking at any time, and the proof may be all that stops it. The shard collects the others.
package replica
