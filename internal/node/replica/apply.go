package replica

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/invariant"
	"heatsink/internal/sys/level"
)

// apply carries out committed entries. Their effects and the applied index go into one batch.
func (r *Replica) apply(now time.Duration, entries []*raftpb.Entry) {
	for _, e := range entries {
		invariant.Hold(e.GetIndex() == r.state.Applied+1 && e.GetTerm() >= r.state.AppliedTerm, "entries are applied in order, each once")
		r.state.Applied, r.state.AppliedTerm = e.GetIndex(), e.GetTerm()
		own := r.lead != nil && e.GetTerm() == r.term
		switch {
		case e.GetType() != raftpb.EntryNormal:
			r.applyMembership(now, e)
		case len(e.Data) > 0:
			cmd := decodeCommand(e.Data)
			must(r.host.Level().Raise(level.Level(cmd.Level)))
			r.log.offerToQuote(e)
			took := r.applyCommand(r.host.Batch(), cmd)
			if reshapes(cmd) {
				r.seals = seals{}
			}
			if !took {
				partition.Skipped(r.state, cmd)
			}
			if took && partition.NamesStretch(cmd.GetCompare()) && e.GetTerm() == r.term {
				r.saveState(r.host.Batch())
				r.owner.Compare(cmd)
			}
			if trim := cmd.GetSweep().GetTrim(); took && trim != nil {
				r.owner.Trimmed(partition.TrimmedSpans(r.name.Table, trim))
			}
			if own {
				r.owner.Applied(cmd, took)
			}
		case own && !r.lead.established:
			r.lead.establish(now)
		}
		if r.removal != nil {
			return
		}
	}
	r.saveState(r.host.Batch())
	r.log.release(r.memoryWanted())
	r.log.trim(r.state.Applied, r.logWanted())
	r.log.cutEarly(r.logDoneWith())
}

// memoryWanted returns the index after which entries must stay in memory.
func (r *Replica) memoryWanted() uint64 {
	if r.lead == nil {
		return r.state.GetApplied()
	}
	return r.lead.followers.memoryWanted()
}

// logWanted returns the index after which the log must be kept. A follower keeps what its leader may have to send. Should it take
// over, the other follower may be behind, and the group would have no majority until that one had been sent a snapshot.
func (r *Replica) logWanted() uint64 {
	switch {
	case r.lead != nil:
		return r.lead.followers.logWanted()
	case r.host.Fullness() != wire.Fullness_ROOMY:
		return math.MaxUint64
	default:
		return r.leaderDoneWith
	}
}

// shedLog lets go of the entries that no member will be sent, if the disk is full. Such a disk takes no writes, so
// the trim that follows them would never come. An exhausted one is left alone: it needs its last bytes for votes.
func (r *Replica) shedLog() {
	if fullness := r.host.Fullness(); fullness == wire.Fullness_ROOMY || fullness == wire.Fullness_EXHAUSTED {
		return
	}
	r.log.shed(r.logDoneWith())
}

// logDoneWith returns the index up to which entries have been applied, and no member will be sent them.
func (r *Replica) logDoneWith() uint64 {
	if r.lead != nil {
		return r.lead.followers.doneWith()
	}
	return min(r.leaderDoneWith, r.state.GetApplied())
}

func (r *Replica) applyMembership(now time.Duration, e *raftpb.Entry) {
	cc := new(raftpb.ConfChangeV2)
	must(proto.Unmarshal(e.Data, cc))
	next := descriptorIn(cc)
	if next.Generation != r.state.Desc.Generation+1 {
		return // a split got in first
	}
	if r.Prove(next) {
		return
	}
	for _, m := range r.state.Desc.Members {
		if r.lead != nil && next.Member(m.Replica) == nil { // it will get no more entries, not even this one's commit
			r.sendResponse(m, &wire.RecoveryResponse{Desc: next})
		}
	}
	r.state.Desc = next
	for _, step := range raftSteps(cc) {
		r.raft.ApplyConfChange(step)
	}
	if r.lead == nil {
		return
	}
	if next.Member(r.name.Replica).Votes() {
		r.lead.followers.enrol(now)
	} else {
		r.stepDown(now)
		r.election.leader = 0
	}
}
