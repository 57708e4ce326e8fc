// Package lineage keeps, in every descriptor, the splits and merges that the partition comes from.
//
// A replica may have logged a split without hearing that it was committed. It may then be half of the only majority
// that ever held the pieces' data, so it must apply the split, and not delete anything. But a logged split may also have
// been overwritten, and its log can't tell which. A later descriptor can, by this rule:
//
//	A committed split is listed by every partition that has any of its hashes, until the split is settled.
//
// A piece is settled once a majority of its voters has committed an entry that was proposed after the split was
// applied. Each of those has the piece's data and knows of the split, so no replica that is still in doubt is needed.
// A split is settled once all its pieces are. So if a later descriptor doesn't list a logged split, that split was
// either never committed or is safe elsewhere, and in both cases the replica's data may go.
//
// A merge deletes nothing, and so counts as settled from the start. It is listed for a replica that has logged its
// COMMIT, and can't commit that because the other survivor lacks the right side. Nothing can have followed such a merge.
//
// The list is as long as it has to be. It is shortened whenever a partition splits, merges or moves,
// by what its leader's store knows of the pieces.
package lineage

import (
	"cmp"
	"slices"

	"heatsink/internal/rpc/wire"
)

// settledKept is how many settled entries stay listed. Only the latest is needed. The others
// let a replica that is a little behind apply its log, which saves it some snapshots.
const settledKept = 4

// ProposeSplit lists a split in its first piece, after the parent's lineage. ApplySplit does the rest.
func ProposeSplit(cmd *wire.SplitCommand, lineage []*wire.Reshaping) {
	first := cmd.Pieces[0]
	split := &wire.Reshaping{Partition: first.Id, Generation: first.Generation}
	for _, piece := range cmd.Pieces {
		split.Unsettled = append(split.Unsettled, &wire.Reshaping_Piece{Id: piece.Id, First: piece.First})
	}
	first.Lineage = append(slices.Clip(lineage), split)
}

// ProposeMerge gives a step of a merge its side's lineage, and lists a COMMIT after that.
func ProposeMerge(cmd *wire.MergeCommand, lineage []*wire.Reshaping) {
	cmd.Lineage = lineage
	if m := cmd.Merge; cmd.Step == wire.MergeCommand_COMMIT {
		cmd.Lineage = append(slices.Clip(lineage), &wire.Reshaping{Partition: m.Left, Generation: max(m.LeftGeneration, m.RightGeneration) + 1})
	}
}

// ApplyCommit notes the place of a merge's COMMIT in its log. One that 0.2 proposed isn't listed.
func ApplyCommit(cmd *wire.MergeCommand, term, index uint64) {
	if len(cmd.Lineage) > 0 {
		commit := cmd.Lineage[len(cmd.Lineage)-1]
		commit.Term, commit.Index = term, index
	}
}

// ApplySplit completes the pieces' lists, given the parent as it was and the command's place in its log.
func ApplySplit(cmd *wire.SplitCommand, parent *wire.Descriptor, term, index uint64) {
	first := cmd.Pieces[0]
	if len(first.Lineage) == 0 {
		first.Lineage = afterLegacySplit(parent, term, index)
		return
	}
	split := first.Lineage[len(first.Lineage)-1]
	split.Term, split.Index = term, index
	for _, piece := range cmd.Pieces[1:] {
		piece.Lineage = Bequest(first)
	}
}

// Bequest returns the lineage that a partition passes on to another.
func Bequest(d *wire.Descriptor) []*wire.Reshaping {
	return slices.DeleteFunc(slices.Clone(d.Lineage), legacy)
}

// Join returns the lineage of two partitions together.
func Join(left, right *wire.Descriptor) []*wire.Reshaping {
	all := slices.Clone(left.Lineage)
	for _, s := range Bequest(right) {
		i := slices.IndexFunc(all, func(o *wire.Reshaping) bool { return o.Partition == s.Partition && o.Index == s.Index })
		if i < 0 {
			all = append(all, s)
		} else if len(s.Unsettled) < len(all[i].Unsettled) {
			all[i] = s
		}
	}
	slices.SortStableFunc(all, func(a, b *wire.Reshaping) int { return cmp.Compare(a.Generation, b.Generation) })
	return trim(all)
}

// Settle returns a descriptor's lineage, less what a store can show to be settled.
func Settle(d *wire.Descriptor, settled func(*wire.Reshaping, *wire.Reshaping_Piece) bool) []*wire.Reshaping {
	splits := d.CloneVT().Lineage
	for _, s := range splits {
		s.Unsettled = slices.DeleteFunc(s.Unsettled, func(piece *wire.Reshaping_Piece) bool { return settled(s, piece) })
	}
	return trim(splits)
}

// trim drops the older of the settled entries.
func trim(splits []*wire.Reshaping) (kept []*wire.Reshaping) {
	room := settledKept
	for _, s := range slices.Backward(splits) {
		if legacy(s) || len(s.Unsettled) > 0 {
			kept = append(kept, s)
		} else if room > 0 {
			kept, room = append(kept, s), room-1
		}
	}
	slices.Reverse(kept)
	return kept
}

// Committed returns those entries of one partition's log that a descriptor lists.
func Committed(d *wire.Descriptor, partition uint64) (entries []*wire.LogPosition) {
	for _, s := range d.GetLineage() {
		if cmp.Or(s.Partition, d.Id) == partition {
			entries = append(entries, &wire.LogPosition{Term: s.Term, Index: s.Index})
		}
	}
	return entries
}
