package partition

import (
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// Partitions are copied at different moments, so a backup needs a rule by which they all agree on the transactions that it holds.
// Each attempt names one cut, and its steps take effect only in partitions that are at just that cut: one that is behind
// moves on first, and one that is ahead makes the attempt void. A backup holds the attempts that named an earlier cut than its own.
// What the others have changed is put back as it is copied (undo.go). See journal/backup-cuts.md.

// moveToCut does nothing if the partition is there already, or beyond.
func moveToCut(w store.Writer, st *wire.PartitionState, to *wire.Cut) {
	cuts := wire.Cuts(st.Cuts)
	if !cuts.Before(to) {
		return
	}
	if cuts.In(to.Scope).IsKept() {
		w.DeleteSpan(undoSpan(st.Desc, to.Scope))
	}
	st.Cuts = cuts.With(to)
	st.Fence++ // every evaluation depends on the cuts
}

// joinCuts brings both sides of a merge to the same cuts.
func joinCuts(w store.Writer, left, right *wire.PartitionState) {
	for _, cut := range wire.Cuts(left.Cuts).With(right.Cuts...) {
		moveToCut(w, left, cut)
		moveToCut(w, right, cut)
	}
}

// changesItems reports whether a step, which may be nil, can make a change or lock one in.
func changesItems(step *wire.Step) bool {
	return (step.Is(wire.Step_PREPARE) || step.Is(wire.Step_DECIDE)) && !step.Reads
}

// CutAwaited returns a cut that must be logged before a step, which may be nil, is evaluated. As a rule there is none.
func CutAwaited(cuts wire.Cuts, step *wire.Step) *wire.Cut {
	if !changesItems(step) {
		return nil
	}
	for _, scope := range wire.CutScopes {
		switch at, named := cuts.In(scope), step.Cuts.In(scope); {
		case named > at.GetNumber():
			return &wire.Cut{Scope: scope, Number: named, Stage: wire.Cut_KEPT}
		case at != nil && at.Stage == wire.Cut_MADE:
			return at.At(wire.Cut_KEPT)
		}
	}
	return nil
}

// MissesCut reports whether a step names a cut that the partition has left behind. An attempt that is all in one entry may fall on either side.
func MissesCut(cuts wire.Cuts, step *wire.Step) bool {
	if !changesItems(step) || step.Role == wire.Step_DECIDE && len(step.Locked) == 0 && step.Cuts == nil {
		return false
	}
	for _, at := range cuts {
		if step.Cuts.In(at.Scope) < at.Number {
			return true
		}
	}
	return false
}

// Straddles returns the scopes whose kept cut has come since the lock was taken. The backup will hold its commit, and must then
// hold every earlier write to its partition key too. So until it has gone, none of those is hidden, and a step that must be hidden waits.
func Straddles(cuts wire.Cuts, lock *wire.Lock) (scopes uint32) {
	return hiddenIn(cuts, nil) &^ hiddenIn(cuts, lock)
}

// FollowsCuts reports whether a step, which may be nil, can make a change that comes after the partition's cuts.
func FollowsCuts(cuts wire.Cuts, step *wire.Step) bool {
	return changesItems(step) && !MissesCut(cuts, step)
}

// cutsToTell returns what the next attempt must name, if this one is void.
func (b *Basis) cutsToTell(status wire.StepResult_Status) *wire.CutNumbers {
	if status != wire.StepResult_VOID {
		return nil
	}
	return b.cuts.Numbers()
}
