package feed

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// A farRig's cut takes in every node of the index.
type farRig struct{ *cutRig }

func (r farRig) Hosts(table uint64) []string {
	if table == tableID {
		return []string{"follower", "the table's follower"}
	}
	return r.cutRig.Hosts(table)
}

func (r farRig) Send(address string, index uint64, b *wire.FeedBatch) {
	if !r.cut || !slices.Contains(r.Hosts(index), cmp.Or(b.Via, address)) {
		r.cutRig.Send(address, index, b)
	}
}

// Any other node could pass the batches on, such as one of the feeder's own followers.
func TestBatchesTakeADetourThoughEveryNodeOfTheIndexIsOutOfReach(t *testing.T) {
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

func TestAFeederFindsAnIndexThatItHasNeverReachedAndGoesStraightOnceItCan(t *testing.T) {
	r := farRig{newCutRig()}
	r.feeder = New(r, tableID, rand.New(rand.NewPCG(1, 1)), new(Room))
	r.setIndex(true)
	for i, via := range []string{"the table's follower", ""} {
		r.cut = via != ""
		r.join(2*i, 1, 0)
		r.wait(20 * time.Second)
		clear(r.received)
		r.join(2*i+1, 1, 0)
		r.wait(time.Second)
		if len(r.received) != 1 || r.received[via] != 1 {
			t.Errorf("one change should have come by way of %q: %v", via, r.received)
		}
	}
}
