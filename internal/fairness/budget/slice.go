package budget

import "heatsink/internal/rpc/wire"

// leastPart is how much of an equal part a piece of a split counts for, however few hashes it has.
const leastPart = 0.25

// DivideSlice gives each piece of a split its part of the parent's slice.
//
// That goes by their hashes, but for the narrow ones. A key that is cut out has one hash, and would mint nothing.
// It could then serve only while some other partition had a majority, since nobody can tell that one is dead and mint in its place.
func DivideSlice(parent *wire.Descriptor, pieces []*wire.Descriptor) {
	var sum float64
	for _, piece := range pieces {
		piece.Slice = max(piece.Range().Share()/parent.Range().Share(), leastPart/float64(len(pieces)))
		sum += piece.Slice
	}
	for _, piece := range pieces {
		piece.Slice *= parent.BudgetShare() / sum
	}
}
