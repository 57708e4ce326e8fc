package lineage

import (
	"slices"

	"heatsink/internal/rpc/wire"
)

// legacyKept is how many of a partition's own splits release 0.2 listed. It dropped older ones, settled or not.
const legacyKept = 8

// legacy reports whether 0.2 proposed the split. It is then in the log of the partition that lists it.
func legacy(s *wire.Reshaping) bool { return s.Partition == 0 }

// Made reports whether a logged split made the partition, and so was committed: no other entry has a new piece's ID.
// That is the only trace which a split that 0.2 proposed leaves outside its own partition.
func Made(cmd *wire.SplitCommand, d *wire.Descriptor) bool {
	return slices.ContainsFunc(cmd.Pieces[1:], func(piece *wire.Descriptor) bool { return piece.Id == d.Id })
}

// Excludes reports whether a logged split that a later descriptor doesn't list is thereby shown to be
// uncommitted or settled. That holds of every split but one that 0.2 proposed: such a split is listed
// only by its own partition, and only among the last few.
func Excludes(later *wire.Descriptor, cmd *wire.SplitCommand, index uint64) bool {
	if len(cmd.Pieces[0].Lineage) > 0 {
		return true
	}
	madeUp := len(later.Members) == 0 && later.Generation <= cmd.Generation // by merge.EndedBy, from the replica's own
	if later.Id != cmd.Pieces[0].Id || madeUp {
		return false
	}
	return len(later.Lineage) < legacyKept || !legacy(later.Lineage[legacyKept-1]) || later.Lineage[0].Index <= index
}

// Unaccounted is for a logged split that Excludes can't speak for. It returns those of the given pieces that may still need
// the replica's data, once a descriptor has been heard of. Generations of the partitions that hold a hash only rise, so:
//
//   - One of the pieces' own generation that has some of their hashes, and is none of them, shows that the split took no effect.
//   - A later one that has a piece's first hash shows that piece to be settled, if it was ever made.
func Unaccounted(cmd *wire.SplitCommand, pieces []*wire.Descriptor, heard *wire.Descriptor) []*wire.Descriptor {
	if len(heard.Members) == 0 { // it is made up, or a range tombstone
		return pieces
	}
	first, last := cmd.Pieces[0], cmd.Pieces[len(cmd.Pieces)-1]
	overlaps := heard.First <= last.Last && first.First <= heard.Last
	if overlaps && heard.Generation == first.Generation && heard.Id != first.Id && !Made(cmd, heard) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(pieces), func(piece *wire.Descriptor) bool {
		return heard.Generation > piece.Generation && heard.Range().Contains(piece.First)
	})
}

// afterLegacySplit returns the first piece's lineage as 0.2 would have it. Others may have applied the split under 0.2, and all must agree.
func afterLegacySplit(parent *wire.Descriptor, term, index uint64) []*wire.Reshaping {
	all := append(slices.Clip(parent.Lineage), &wire.Reshaping{Term: term, Index: index})
	return all[max(0, len(all)-legacyKept):]
}
