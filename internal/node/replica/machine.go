package replica

import (
	"time"

	"heatsink/internal/node/lineage"
	"heatsink/internal/node/merge"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// A stateMachine holds what the log has made of a partition so far. Package partition does what concerns items.
type stateMachine struct {
	owner Owner
	// state is nil while the replica is uninitialized: it knows that it is a member, and
	// may vote, but waits for a snapshot or a split to give it data.
	state *wire.PartitionState
	// stored is its settings without their description, once this run has stored that: see saveState.
	stored *wire.Settings
}

// applyCommand checks a command against the state as it is now, which may not be as it was when proposed.
func (s *stateMachine) applyCommand(batch store.ReadWriter, cmd *wire.Command) (took bool) {
	st := s.state
	if merge.Frozen(st.Desc) {
		return false
	}
	if cmd.GetMerge() != nil { // even in a deleted table, whose frozen side can learn of that in no other way
		return s.applyMerge(batch, cmd)
	}
	if w := cmd.GetWrite(); w != nil && !w.Within(st.Desc) || st.Settings.Deleted {
		return false
	}
	took = partition.Apply(batch, st, cmd)
	switch kind := cmd.Kind.(type) {
	case *wire.Command_Split:
		return s.applySplit(kind.Split)
	case *wire.Command_Settle:
		if kind.Settle == st.UnsettledAt {
			st.UnsettledAt = 0
		}
	case *wire.Command_Settings:
		if m := st.Desc.Merge; m != nil && m.Era != kind.Settings.History.GetEra() { // control sends them again, to the joined partition
			return false
		}
		partition.Configure(st, kind.Settings)
	case *wire.Command_Credit:
		if kind.Credit.Generation != st.Desc.Generation || st.Desc.Merge != nil {
			return false
		}
		st.Desc = successor(st.Desc)
		st.Desc.SplitCredit = kind.Credit.SplitCredit
	}
	return took
}

func (s *stateMachine) applySplit(cmd *wire.SplitCommand) bool {
	if cmd.Generation != s.state.Desc.Generation {
		return false
	}
	applied, term := s.state.Applied, s.state.AppliedTerm
	lineage.ApplySplit(cmd, s.state.Desc, term, applied)
	pieces := partition.Divide(s.state, cmd.Pieces)
	s.state = pieces[0]
	s.state.Applied, s.state.AppliedTerm, s.state.UnsettledAt = applied, term, s.state.Desc.Generation
	s.owner.Divided(cmd, pieces[1:])
	return true
}

func (s *stateMachine) applyMerge(batch store.ReadWriter, cmd *wire.Command) bool {
	st, step := s.state, cmd.GetMerge()
	if !merge.Applies(step, st.Desc) {
		return false
	}
	partition.Apply(batch, st, cmd)
	if step.Step != wire.MergeCommand_COMMIT {
		// A side leaves an era only once its own locks are gone, so the other must not take it along. Ending the generation calls the merge off.
		if st.Desc = merge.After(step, st.Desc, nil); step.Merge.Era != st.Settings.History.GetEra() {
			st.Desc.Merge = nil
		}
		return true
	}
	right := s.owner.Frozen(step.Merge)
	if right == nil {
		panic("a merge has committed, and its frozen side is missing")
	}
	lineage.ApplyCommit(step, st.AppliedTerm, st.Applied)
	partition.Join(batch, st, right, merge.After(step, st.Desc, right.Desc))
	s.owner.Merged(step.Merge)
	return true
}

// loggedClock is the date of the last command applied.
func (s *stateMachine) loggedClock() time.Duration {
	return time.Duration(s.state.ClockMs) * time.Millisecond
}

// successor returns a copy of the descriptor, of the next generation, for the caller to change.
func successor(desc *wire.Descriptor) *wire.Descriptor {
	next := desc.CloneVT()
	next.Generation++
	return next
}
