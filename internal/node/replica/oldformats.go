package replica

import (
	"slices"

	"heatsink/internal/node/lineage"
	"heatsink/internal/rpc/wire"
)

// An oldSplit is one that release 0.2 proposed, and that the replica has logged and can't place: no later descriptor need list it,
// committed or not. So the replica gathers descriptors until they account for each piece (lineage.Unaccounted).
// It keeps them only in memory, and after a restart gathers them again.
type oldSplit struct {
	at          position
	cmd         *wire.SplitCommand
	unaccounted []*wire.Descriptor // of its pieces
}

type oldSplits []*oldSplit

// find adds the split if it is new.
func (all *oldSplits) find(at position, cmd *wire.SplitCommand) *oldSplit {
	i := slices.IndexFunc(*all, func(s *oldSplit) bool { return s.at == at })
	if i < 0 {
		i, *all = len(*all), append(*all, &oldSplit{at, cmd, cmd.Pieces})
	}
	return (*all)[i]
}

// hear takes any descriptor of the table.
func (s *oldSplit) hear(c *core, desc *wire.Descriptor) {
	if lineage.Made(s.cmd, desc) {
		c.HearCommitted(&wire.LogPosition{Term: s.at.term, Index: s.at.index})
	} else {
		s.unaccounted = lineage.Unaccounted(s.cmd, s.unaccounted, desc)
	}
}

// UnaccountedPieces returns the pieces of 0.2's splits whose fate the replica must hear of before its data may go.
func (c *core) UnaccountedPieces() (pieces []*wire.Descriptor) {
	c.oldSplits = slices.DeleteFunc(c.oldSplits, func(s *oldSplit) bool { return !c.awaitsCommit(s.at) })
	for _, s := range c.oldSplits {
		pieces = append(pieces, s.unaccounted...)
	}
	return pieces
}
