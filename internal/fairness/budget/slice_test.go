package budget

import (
	"math"
	"testing"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

func TestAKeyThatIsCutOutHasASliceAndTheSlicesStillAddUp(t *testing.T) {
	parent := &wire.Descriptor{Last: keyspace.All.Last / 4} // as release 0.2 wrote it, with no slice
	pieces := []*wire.Descriptor{{Last: 1<<60 - 1}, {First: 1 << 60, Last: 1 << 60}, {First: 1<<60 + 1, Last: parent.Last}}
	DivideSlice(parent, pieces)
	sum := pieces[0].BudgetShare() + pieces[1].BudgetShare() + pieces[2].BudgetShare()
	if key := pieces[1].BudgetShare(); math.Abs(sum-0.25) > epsilon || key < sum/16 {
		t.Errorf("of a quarter of the budget, the pieces have %v and the key %v", sum, key)
	}
}
