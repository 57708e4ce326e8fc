package lineage

import (
	"testing"

	"heatsink/internal/rpc/wire"
)

// oldSplit returns a split of partition 1 as release 0.2 proposed it.
func oldSplit(d *wire.Descriptor) *wire.SplitCommand {
	return &wire.SplitCommand{Generation: d.Generation, Pieces: []*wire.Descriptor{
		{Id: 1, Generation: d.Generation + 1, Members: []*wire.Member{{}}}, {Id: 100 + d.Generation, Generation: d.Generation + 1},
	}}
}

func TestASplitThatAnOlderReleaseMayHaveForgottenIsNotExcluded(t *testing.T) {
	const index = 20
	first := &wire.Descriptor{Id: 1, Generation: 1}
	logged, later := oldSplit(first), first
	for i := range uint64(legacyKept + 1) {
		cmd := oldSplit(later)
		ApplySplit(cmd, later, 2, index+i)
		later = cmd.Pieces[0]
		if listed := Committed(later, 1)[0].Index == index; listed != Excludes(later, logged, index) {
			t.Fatalf("after %d splits it is listed: %v, and the list is taken for whole: %v", i+1, listed, !listed)
		}
	}
	if kept := Settle(later, nil); len(kept) != legacyKept {
		t.Errorf("%d of them are kept, though nothing shows them to be settled", len(kept))
	}
	for name, d := range map[string]*wire.Descriptor{"another partition": {Id: 2, Generation: 9}, "a made-up end": first} {
		if Excludes(d, logged, index) {
			t.Errorf("%s excludes the split", name)
		}
	}
}

func TestAMergeKeepsEveryUnsettledSplitOfBothSides(t *testing.T) {
	left, right := &wire.Descriptor{Id: 1}, &wire.Descriptor{Id: 2}
	for i := range uint64(40) {
		split := &wire.Reshaping{Partition: 7, Index: i, Generation: i}
		if i < 20 {
			split.Unsettled = []*wire.Reshaping_Piece{{Id: i}}
		}
		if i%3 != 0 {
			left.Lineage = append(left.Lineage, split)
		}
		if i%3 != 1 {
			right.Lineage = append(right.Lineage, split)
		}
	}
	if joined := Join(left, right); len(joined) != 20+settledKept || joined[len(joined)-1].Index != 39 {
		t.Fatalf("the joined partition lists %v", joined)
	}
}

func TestOnlyALaterHolderOfItsFirstHashOrARivalAccountsForAPiece(t *testing.T) {
	desc := func(id, first, last, generation uint64) *wire.Descriptor {
		return &wire.Descriptor{Id: id, First: first, Last: last, Generation: generation, Members: []*wire.Member{{Replica: 1}}}
	}
	split := &wire.SplitCommand{Generation: 4, Pieces: []*wire.Descriptor{desc(1, 10, 19, 5), desc(2, 20, 29, 5)}}
	for name, c := range map[string]struct {
		heard *wire.Descriptor
		left  int
	}{
		"the parent":                            {desc(1, 10, 29, 4), 2},
		"the first piece, as the split left it": {desc(1, 10, 19, 5), 2},
		"the second, likewise":                  {desc(2, 20, 29, 5), 2},
		"a neighbour of the same generation":    {desc(3, 30, 39, 5), 2},
		"the first piece, later":                {desc(1, 10, 14, 13), 1},
		"the second's first hash, later":        {desc(3, 15, 24, 7), 1},
		"both, merged":                          {desc(1, 10, 29, 9), 0},
		"a piece of another split":              {desc(3, 25, 29, 5), 0},
		"one that is made up":                   {&wire.Descriptor{Id: 3, First: 10, Last: 29, Generation: 9}, 2},
	} {
		if left := Unaccounted(split, split.Pieces, c.heard); len(left) != c.left {
			t.Errorf("after %s, %d pieces are unaccounted for, want %d", name, len(left), c.left)
		}
	}
}
