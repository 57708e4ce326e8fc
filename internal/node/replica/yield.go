package replica

import (
	"math"
	"time"

	"heatsink/internal/node/merge"
	"heatsink/internal/rpc/wire"
)

// Yield takes the descriptor of another partition, which is newer and has some of this replica's hashes. So the replica has
// missed a split or a merge, and if its own group has no leader it would stand in the other's way for ever.
//
// If the log holds a split that may still need it, the data stays until that is applied. If not, a majority has got past the
// split without this replica, and holds all that this log does and more.
// The replica then gives up its data and its log, and waits for a snapshot as an uninitialized one.
// It keeps its term, its vote and its grant, and votes as if it still had the log.
// journal/missed-splits.md has the argument.
//
// Yield reports whether the data has gone. The caller must Flush in either case, and may try again.
func (r *Replica) Yield(now time.Duration, to *wire.Descriptor) (yielded bool) {
	if r.lead != nil { // it has been replaced, and its followers must be told
		r.adoptTerm(r.term + 1)
		return false
	}
	// The log is looked at even if there is a leader, whose snapshots the replica may be refusing for a split that it can't place.
	if r.raft.HasReady() || r.removal != nil || r.mustSplitFirst(to) || r.willBeTold() {
		return false
	}
	Discard(r.host.Batch(), r.state)
	uninitialize(r, now)
	return true
}

// uninitialize deletes the replica's state and log, and keeps its promises. It leaves the data to the caller.
func uninitialize(r *Replica, now time.Duration) {
	old := r.log.record
	floor := r.votingLog()
	record := &wire.ReplicaRecord{
		Replica: old.Replica, Term: old.Term, Vote: old.Vote, RecoveredIn: old.RecoveredIn, Seal: old.Seal,
		Heard: r.Descriptor(), Floor: &wire.LogPosition{Term: floor.term, Index: floor.index},
	}
	batch := r.host.Batch()
	batch.DeleteSpan(r.log.span(0, math.MaxUint64))
	deleteState(batch, r.name)
	r.core = newCore(r.host, r.owner, r.name, record, nil)
	r.log.saveRecord(batch)
	r.unsynced.await(now, r.host.Sync(), nil) // its last vote may be on its way to the disk, and must not be repeated sooner
	r.election.core, r.election.leader = r.core, 0
	r.election.search.restart(now)
}

// willBeTold reports whether the replica's leader is sure to bring it up to date. The two of them are a
// majority, so nothing has been committed without one of them. That doesn't hold in a move, nor after a freeze.
func (r *Replica) willBeTold() bool {
	return r.election.leader != 0 && !moving(r.state.Desc) && !merge.Frozen(r.state.Desc)
}

// votingLog returns where a candidate's log must reach: to the end of this replica's, or of one that it has given up.
func (c *core) votingLog() position {
	floor := position{c.log.record.Floor.GetTerm(), c.log.record.Floor.GetIndex()}
	if c.log.last.before(floor) {
		return floor
	}
	return c.log.last
}

// refilling reports whether the replica has yet to get back as much log as it gave up.
func (c *core) refilling() bool { return c.log.last.before(c.votingLog()) }
