package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/node/lineage"
	"heatsink/internal/node/merge"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// Siblings is what a replica needs of the others of its table on the same store, for merges and splits (packages merge and lineage).
type Siblings interface {
	// Frozen returns the state of the merge's right side, or nil unless that is here and frozen for it.
	Frozen(m *wire.Merge) *wire.PartitionState
	// Merged says that the replica has taken in the right side, which must now be dissolved.
	Merged(m *wire.Merge)
	// Displace dissolves those that a snapshot replaces, in the write that installs it.
	Displace(w store.Writer, snapshot *wire.Descriptor)
	// MayEnd takes the proof of the replica's removal, and reports whether it may be destroyed yet.
	MayEnd(proof *wire.Descriptor) bool
	// Newborn reports whether the store can show that a partition began in this incarnation of its node.
	Newborn(desc *wire.Descriptor) bool
	// Settled reports whether the store can show that a piece of a split is settled.
	Settled(split *wire.Reshaping, piece *wire.Reshaping_Piece) bool
}

// ProposeMerge proposes a step of a merge, and reports whether it could.
func (l *Leader) ProposeMerge(now time.Duration, cmd *wire.Command) bool {
	freeze := cmd.GetMerge().Step == wire.MergeCommand_FREEZE
	if !l.steady() || !merge.Applies(cmd.GetMerge(), l.state.Desc) || freeze && l.lease.takeover.Moment(now) > now {
		return false
	}
	lineage.ProposeMerge(cmd.GetMerge(), l.settledLineage())
	if !l.Propose(now, cmd) {
		return false
	}
	l.changing, l.urgent = l.proposed, l.proposed
	if freeze {
		l.freeze, l.lease.wholeAt = l.proposed, now
	}
	return true
}

// freezing reports whether the leader's partition is frozen, or may be about to be.
func (l *Leader) freezing() bool {
	return l.state.Applied < l.freeze || merge.Frozen(l.state.Desc)
}

// admitEntries cuts an append short before a COMMIT that the replica couldn't apply, and reports whether
// to let Raft see the rest. So a COMMIT is only ever committed by a majority that has both sides' data.
func (r *Replica) admitEntries(m *raftpb.Message) bool {
	i := slices.IndexFunc(m.Entries, func(e *raftpb.Entry) bool {
		if e.GetType() != raftpb.EntryNormal {
			return false
		}
		step := wire.MergeIn(e.Data)
		return step.GetStep() == wire.MergeCommand_COMMIT && merge.Pending(step.Merge, r.state.GetDesc()) && r.owner.Frozen(step.Merge) == nil
	})
	if i < 0 {
		return true
	}
	r.contacts.send(m.GetFrom(), &wire.PeerMessage{Kind: &wire.PeerMessage_CannotLog{CannotLog: m.Entries[i].GetIndex()}})
	m.Entries = m.Entries[:i]
	// To accept nothing would only bring the same entry again at once. To reject it tells the leader where to go back to.
	term, err := r.log.Term(m.GetIndex())
	return i > 0 || err != nil || term != m.GetLogTerm()
}
