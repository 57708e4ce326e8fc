package feed

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// A farRig's cut takes in every node of the index.
type farRig struct{ *cutRig }

func (r farRig) Send(address string, index uint64, b *wire.FeedBatch) {
	if !r.cut || !slices.Contains(r.Hosts(index), cmp.Or(b.Via, address)) {
		r.cutRig.Send(address, index, b)
	}
}

// Any other node could pass the batches on, such as one of the feeder's own followers.
func TestBatchesTakeADetourThoughEveryNodeOfTheIndexIsOutOfReach(t *testing.T) {
	if knownbug.Fails(t, "H56", `no change has arrived, with the links cut: true`) {
		return
	}
	r := farRig{newCutRig()}
	r.feeder = New(r, tableID, rand.New(rand.NewPCG(1, 1)), new(Room))
	r.setIndex(true)
	for player, cut := range []bool{false, true} {
		r.cut = cut
		clear(r.received)
		r.join(player, 1, 0)
		if r.wait(20 * time.Second); len(r.received) == 0 {
			t.Fatalf("no change has arrived, with the links cut: %v", cut)
		}
	}
}
