package replica

import (
	"testing"

	"heatsink/internal/rpc/wire"
)

// splitOwner hears only of splits.
type splitOwner struct {
	Owner
	pieces []*wire.PartitionState
}

func (o *splitOwner) Divided(_ *wire.SplitCommand, pieces []*wire.PartitionState) { o.pieces = pieces }

func TestWhatWasProposedBeforeASplitHasNoEffectAfterIt(t *testing.T) {
	owner, batch := new(splitOwner), newHost().Batch()
	s := stateMachine{owner: owner, state: newState()}
	left, right := successor(s.state.Desc), successor(s.state.Desc)
	left.Last, right.Id, right.First = 99, 2, 100
	split := &wire.Command{Kind: &wire.Command_Split{Split: &wire.SplitCommand{Generation: 1, Pieces: []*wire.Descriptor{left, right}}}}
	if !s.applyCommand(batch, split) || s.state.Desc.Last != 99 || s.state.Applied != firstIndex || len(owner.pieces) != 1 {
		t.Fatalf("the split left %v and %v", s.state, owner.pieces)
	}
	for _, late := range []*wire.Command{
		split,
		{Kind: &wire.Command_Write{Write: &wire.WriteCommand{Hash: 100}}},
		{Kind: &wire.Command_Credit{Credit: &wire.CreditCommand{Generation: 1, SplitCredit: 5}}},
	} {
		if s.applyCommand(batch, late) {
			t.Errorf("%v took effect", late)
		}
	}
}
