package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/node/merge"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// apply carries out committed entries. Their effects and the applied index go into one batch.
func (r *Replica) apply(now time.Duration, entries []*raftpb.Entry) {
	for _, e := range entries {
		r.state.Applied, r.state.AppliedTerm = e.GetIndex(), e.GetTerm()
		own := r.lead != nil && e.GetTerm() == r.term
		switch {
		case e.GetType() != raftpb.EntryNormal:
			r.applyMembership(now, e)
		case len(e.Data) > 0:
			cmd := new(wire.Command)
			must(cmd.UnmarshalVT(e.Data))
			took := r.applyCommand(cmd)
			if !took {
				partition.Skipped(r.state, cmd)
			}
			if own {
				r.owner.Applied(cmd, took)
			}
		case own && !r.lead.established:
			r.lead.established = true
			r.lead.clock = partitionClock{reading: r.loggedClock(), at: now}
		}
		if r.removal != nil {
			return
		}
	}
	r.saveState(r.host.Batch())
	r.log.release(r.state.Applied)
	r.log.trim(r.state.Applied, r.logWanted())
}

// applyCommand checks a command against the state as it is now, which may not be as it was when proposed.
func (r *Replica) applyCommand(cmd *wire.Command) (took bool) {
	st := r.state
	if merge.Frozen(st.Desc) {
		return false
	}
	if cmd.GetMerge() != nil { // even in a deleted table, whose frozen side can learn of that in no other way
		return r.applyMerge(cmd)
	}
	if w := cmd.GetWrite(); w != nil && !st.Desc.Range().Contains(w.Hash) || st.Settings.Deleted {
		return false
	}
	took = partition.Apply(r.host.Batch(), st, cmd)
	switch kind := cmd.Kind.(type) {
	case *wire.Command_Split:
		return r.applySplit(kind.Split)
	case *wire.Command_Settings:
		if kind.Settings.Version > st.Settings.Version {
			st.Settings = kind.Settings
		}
	case *wire.Command_Credit:
		if kind.Credit.Generation != st.Desc.Generation || st.Desc.Merge != nil {
			return false
		}
		st.Desc = successor(st.Desc)
		st.Desc.SplitCredit = kind.Credit.SplitCredit
	}
	return took
}

func (r *Replica) applySplit(cmd *wire.SplitCommand) bool {
	if cmd.Generation != r.state.Desc.Generation {
		return false
	}
	applied, term := r.state.Applied, r.state.AppliedTerm
	splits := append(slices.Clip(r.state.Desc.Splits), &wire.LogPosition{Term: term, Index: applied})
	cmd.Pieces[0].Splits = splits[max(0, len(splits)-splitsRemembered):]
	pieces := partition.Divide(r.state, cmd.Pieces)
	r.state = pieces[0]
	r.state.Applied, r.state.AppliedTerm = applied, term
	r.owner.Divided(cmd, pieces[1:])
	return true
}

// splitsRemembered is more than a partition makes while one of its pieces is being copied to a follower.
const splitsRemembered = 8

// mustSplitFirst reports whether the log holds an unapplied split that a later descriptor shows to be
// committed, and has it applied. Until then neither a snapshot nor a removal may delete the replica's
// data: it may be half of the only majority that ever held what now belongs to the new pieces.
func (r *Replica) mustSplitFirst(later *wire.Descriptor) bool {
	for _, split := range slices.Backward(later.Splits) {
		if term, err := r.log.Term(split.Index); err != nil || term != split.Term || split.Index <= r.state.GetApplied() {
			continue
		}
		if r.lead != nil { // its successor committed it
			r.adoptTerm(r.term + 1)
		} else {
			r.commitTo(split.Index)
		}
		return true
	}
	return false
}

// commitTo commits, without a leader's word, an entry that has just been read from the log.
// It does nothing if Raft's log may differ from that one: the question will come again.
func (r *Replica) commitTo(index uint64) {
	if !r.raft.HasReady() {
		r.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), To: &r.id, Term: new(r.term), Commit: &index})
	}
}

// backlogLimit returns how many entries the leader keeps for a follower that is away.
// The larger the partition, the more a snapshot would cost instead.
func (r *Replica) backlogLimit() uint64 {
	return r.log.entriesIn(max(r.host.LogLimits().Bytes, uint64(max(r.state.Bytes, 0))/4))
}

// logWanted returns the index after which the log must be kept for followers.
func (r *Replica) logWanted() uint64 {
	wanted := uint64(math.MaxUint64)
	if r.lead == nil {
		return wanted
	}
	limit := r.backlogLimit()
	for _, f := range r.lead.followers {
		if f.rebuild.underWay() && r.host.Fullness() == wire.Fullness_ROOMY {
			wanted = min(wanted, f.rebuild.from)
		} else if from := max(f.match, r.log.record.Truncated); from+limit >= r.log.last.index {
			wanted = min(wanted, from)
		}
	}
	return wanted
}

// successor returns a copy of the descriptor, of the next generation, for the caller to change.
func successor(desc *wire.Descriptor) *wire.Descriptor {
	next := desc.CloneVT()
	next.Generation++
	return next
}
