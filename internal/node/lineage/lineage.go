// Package lineage keeps, in every descriptor, the splits that the partition comes from.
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
// The list is as long as it has to be. It is shortened whenever a partition splits, merges or moves,
// by what its leader's store knows of the pieces.
package lineage

import (
	"cmp"
	"slices"

	"heatsink/internal/rpc/wire"
)

// settledKept is how many settled splits stay listed. Nothing depends on them:
// they only let a replica that is a little behind apply its log, and save it some snapshots.
const settledKept = 4

// legacyKept is how many of a partition's own splits release 0.2 listed. It dropped older ones, settled or not.
const legacyKept = 8

// legacy reports whether 0.2 proposed the split. It is then in the log of the partition that lists it.
func legacy(s *wire.Split) bool { return s.Partition == 0 }

// Propose lists a split in its pieces, after the parent's splits. Its place in the log is left for Apply.
func Propose(cmd *wire.SplitCommand, parents []*wire.Split) {
	parent := cmd.Pieces[0]
	split := &wire.Split{Partition: parent.Id, Generation: parent.Generation}
	for _, piece := range cmd.Pieces {
		split.Unsettled = append(split.Unsettled, &wire.Split_Piece{Id: piece.Id, First: piece.First})
	}
	parent.Splits = append(slices.Clip(parents), split) // Apply copies them to the other pieces
}

// Apply completes the pieces' lists, given the parent as it was and the command's place in its log.
func Apply(cmd *wire.SplitCommand, parent *wire.Descriptor, term, index uint64) {
	first := cmd.Pieces[0]
	if len(first.Splits) == 0 { // others may have applied it under 0.2, and all must agree
		all := append(slices.Clip(parent.Splits), &wire.Split{Term: term, Index: index})
		first.Splits = all[max(0, len(all)-legacyKept):]
		return
	}
	split := first.Splits[len(first.Splits)-1]
	split.Term, split.Index = term, index
	for _, piece := range cmd.Pieces[1:] {
		piece.Splits = Bequest(first)
	}
}

// Bequest returns the splits that a partition passes on to another.
func Bequest(d *wire.Descriptor) []*wire.Split {
	return slices.DeleteFunc(slices.Clone(d.Splits), legacy)
}

// Join returns the splits of the partition that a merge makes.
func Join(left, right *wire.Descriptor) []*wire.Split {
	all := slices.Clone(left.Splits)
	for _, s := range Bequest(right) {
		i := slices.IndexFunc(all, func(o *wire.Split) bool { return o.Partition == s.Partition && o.Index == s.Index })
		if i < 0 {
			all = append(all, s)
		} else if len(s.Unsettled) < len(all[i].Unsettled) {
			all[i] = s
		}
	}
	slices.SortStableFunc(all, func(a, b *wire.Split) int { return cmp.Compare(a.Generation, b.Generation) })
	return trim(all)
}

// Settle returns a descriptor's splits, less what a store can show to be settled.
func Settle(d *wire.Descriptor, settled func(*wire.Split, *wire.Split_Piece) bool) []*wire.Split {
	splits := d.CloneVT().Splits
	for _, s := range splits {
		s.Unsettled = slices.DeleteFunc(s.Unsettled, func(piece *wire.Split_Piece) bool { return settled(s, piece) })
	}
	return trim(splits)
}

// trim drops the older of the settled splits.
func trim(splits []*wire.Split) (kept []*wire.Split) {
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

// Committed returns where the splits that a descriptor lists lie in one partition's log.
func Committed(d *wire.Descriptor, partition uint64) (entries []*wire.LogPosition) {
	for _, s := range d.GetSplits() {
		if cmp.Or(s.Partition, d.Id) == partition {
			entries = append(entries, &wire.LogPosition{Term: s.Term, Index: s.Index})
		}
	}
	return entries
}

// Excludes reports whether a logged split that a later descriptor doesn't list is thereby shown to be
// uncommitted or settled. That holds of every split but one that 0.2 proposed: such a split is listed
// only by its own partition, and only among the last few.
func Excludes(later *wire.Descriptor, cmd *wire.SplitCommand, index uint64) bool {
	if len(cmd.Pieces[0].Splits) > 0 {
		return true
	}
	madeUp := len(later.Members) == 0 && later.Generation <= cmd.Generation // by merge.EndedBy, from the replica's own
	if later.Id != cmd.Pieces[0].Id || madeUp {
		return false
	}
	return len(later.Splits) < legacyKept || !legacy(later.Splits[legacyKept-1]) || later.Splits[0].Index <= index
}
