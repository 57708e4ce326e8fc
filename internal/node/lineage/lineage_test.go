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
