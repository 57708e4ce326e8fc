// Package merge holds the rules by which two neighbouring partitions become one.
// Its functions look only at descriptors.
//
// Both sides must have their replicas on the same three stores. No data moves, and the two
// groups exchange no messages: each learns of the other from the replica beside it.
//
//	left's log:   PREPARE ──────────────────────────▶ COMMIT
//	right's log:            ╰─▶ FREEZE ─────────────╯
//	                   or:  ╰─▶ any other change ─────▶ ABORT
//
// PREPARE stops the left from splitting or moving, though not from serving. FREEZE stops the
// right for good. COMMIT gives the left the right's hashes, on each store from the frozen replica there.
//
// The one decision is made in the right's log, by whichever entry first ends the generation that
// PREPARE named. So nothing is ever undone or timed out, and no step can race with its opposite.
// Whoever leads can take the next step, and a majority of the stores is enough for each.
//
// Two rules keep the frozen replica where COMMIT needs it (packages replica and shard):
//
//   - A replica logs a COMMIT only if the frozen replica is beside it. If that is never
//     to be, as on a store that was away, it gets a snapshot of the joined partition.
//   - A replica that hears that it has been merged stays until the left one beside it has caught up.
//
// Both sides must be in the same era of their table's history. A side that has left the planned one ends its
// generation in place of its PREPARE or FREEZE, and one that is prepared can't leave it (package replica).
//
// journal/merges.md has the argument, and the designs that lost.
package merge

import (
	"errors"
	"math"
	"slices"

	"heatsink/internal/node/lineage"
	"heatsink/internal/rpc/wire"
)

// Plan returns the merge of two neighbours, or says why they can't merge now.
func Plan(left, right *wire.Descriptor, reason string) (*wire.Merge, error) {
	switch {
	case right == nil || right.First == 0 || right.First-1 != left.Last:
		return nil, errors.New("the next partition has no replica on this node")
	case left.Merge != nil || right.Merge != nil:
		return nil, errors.New("one of the partitions is in the middle of a merge")
	case !covers(left, right) || !covers(right, left):
		return nil, errors.New("the partitions aren't settled on the same nodes")
	}
	return &wire.Merge{
		Left: left.Id, LeftGeneration: left.Generation + 1,
		Right: right.Id, RightGeneration: right.Generation + 1, Reason: reason,
	}, nil
}

// covers reports whether each of b's members is a voter, and on a store that a has too.
func covers(a, b *wire.Descriptor) bool {
	return !slices.ContainsFunc(b.Members, func(m *wire.Member) bool {
		return m.Role != wire.Member_VOTER || a.MemberOn(m.Store) == nil
	})
}

// Prepared reports whether the partition is the left side of a merge.
func Prepared(d *wire.Descriptor) bool { return d.GetMerge() != nil && d.Merge.Left == d.Id }

// Frozen reports whether the partition is the right side of a merge. It will never serve or change again.
func Frozen(d *wire.Descriptor) bool { return d.GetMerge() != nil && d.Merge.Right == d.Id }

// Next returns the step that a prepared merge calls for, given any committed descriptor of
// its right side. It returns nil if that descriptor is too old to tell.
func Next(m *wire.Merge, right *wire.Descriptor) *wire.MergeCommand {
	cmd := &wire.MergeCommand{Merge: m}
	switch generation := right.GetGeneration(); {
	case generation < m.RightGeneration-1 && !HasEnded(right):
		return nil
	case HasEnded(right): // if by this merge, the ABORT will find the COMMIT ahead of it in the log
		cmd.Step = wire.MergeCommand_ABORT
	case generation == m.RightGeneration-1:
		cmd.Step = wire.MergeCommand_FREEZE
	case FrozenFor(right, m):
		cmd.Step = wire.MergeCommand_COMMIT
	default:
		cmd.Step = wire.MergeCommand_ABORT
	}
	return cmd
}

// FrozenFor reports whether the partition is frozen by this very merge.
func FrozenFor(d *wire.Descriptor, m *wire.Merge) bool {
	return Frozen(d) && d.Generation == m.RightGeneration && d.Merge.Left == m.Left && d.Merge.LeftGeneration == m.LeftGeneration
}

// Applies reports whether a step takes effect in a partition. It doesn't if anything has come between.
func Applies(cmd *wire.MergeCommand, d *wire.Descriptor) bool {
	switch m := cmd.Merge; cmd.Step {
	case wire.MergeCommand_PREPARE:
		return d.Merge == nil && d.Generation == m.LeftGeneration-1
	case wire.MergeCommand_FREEZE:
		return d.Merge == nil && d.Generation == m.RightGeneration-1
	default:
		return d.Generation == m.LeftGeneration
	}
}

// After returns the descriptor that a step leaves. Right is the frozen side's, which only a COMMIT needs.
func After(cmd *wire.MergeCommand, d, right *wire.Descriptor) *wire.Descriptor {
	next := d.CloneVT()
	next.Generation, next.Merge = d.Generation+1, nil
	if len(cmd.Lineage) > 0 {
		next.Lineage = cmd.Lineage
	}
	switch cmd.Step {
	case wire.MergeCommand_PREPARE, wire.MergeCommand_FREEZE:
		next.Merge = cmd.Merge
	case wire.MergeCommand_COMMIT:
		next.Last, next.Generation = right.Last, max(d.Generation, right.Generation)+1
		next.Lineage, next.Slice = lineage.Join(next, right), d.BudgetShare()+right.BudgetShare()
		next.SplitCredit += right.SplitCredit + 1 // for the partition that the table has fewer
	}
	return next
}

// Ended returns the last descriptor of a frozen partition, once it has been merged. That has
// no members, so it proves to every replica, past or present, that it has been removed.
func Ended(frozen *wire.Descriptor) *wire.Descriptor {
	last := frozen.CloneVT()
	last.Members, last.NextReplica = nil, math.MaxUint64
	return last
}

// HasEnded reports whether the descriptor is a last one.
func HasEnded(d *wire.Descriptor) bool { return d != nil && len(d.Members) == 0 }

// EndedBy returns a last descriptor for a partition that a later one has replaced, or nil if it hasn't.
// It is for when no store is left that has the one which Ended made.
func EndedBy(d, later *wire.Descriptor) *wire.Descriptor {
	if d == nil || !later.Replaces(d) {
		return nil
	}
	last := Ended(d)
	last.Lineage = lineage.Join(d, later) // the replica that it ends may have logged one of them
	last.Merge = &wire.Merge{Left: later.Id, LeftGeneration: later.Generation - 1, Right: d.Id}
	return last
}

// Pending reports whether a replica of a merge's left side, whose descriptor may be nil, has yet to get past it.
func Pending(m *wire.Merge, left *wire.Descriptor) bool {
	return left.GetGeneration() <= m.LeftGeneration
}
