package feed

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// A cutRig has an index of one partition, whose leader may be out of reach while its follower isn't.
type cutRig struct {
	*rig
	cut      bool
	received map[string]int // changes, by the node that passed them on
}

func newCutRig() *cutRig {
	r := &cutRig{rig: newRig(), received: map[string]int{}}
	r.feeder = New(r, tableID, rand.New(rand.NewPCG(1, 1)), new(Room))
	r.setIndex(true)
	return r
}

func (r *cutRig) Hosts(uint64) []string { return []string{"leader", "follower"} }

func (r *cutRig) Send(address string, _ uint64, b *wire.FeedBatch) {
	if r.down[address] || r.cut && address == "leader" && b.Via == "" {
		return
	}
	desc := &wire.Descriptor{Last: math.MaxUint64, Members: []*wire.Member{{Replica: 1, Address: "leader"}, {Replica: 2, Address: "follower"}}}
	receipt := &wire.FeedReceipt{Id: b.Id, Index: indexID, Via: b.Via, Routes: []*wire.Route{{Desc: desc, Leader: 1}}}
	for _, p := range b.Parts {
		receipt.Parts = append(receipt.Parts, &wire.FeedReceipt_Part{Taken: uint32(len(p.Changes))})
		r.received[b.Via] += len(p.Changes)
	}
	r.later = append(r.later, func() { r.feeder.Receive(r.now, address, receipt) })
}

func TestBatchesTakeADetourForJustAsLongAsTheLinkIsCut(t *testing.T) {
	r := newCutRig()
	for i, via := range []string{"", "follower", ""} {
		r.cut = via != ""
		r.join(2*i, 1, 0)
		r.wait(time.Second)
		clear(r.received)
		r.join(2*i+1, 1, 0)
		r.wait(100 * time.Millisecond)
		if len(r.received) != 1 || r.received[via] != 1 {
			t.Errorf("step %d: one change should have come by way of %q: %v", i, via, r.received)
		}
	}
}

func TestAQuietKeyIsNotCalledHotBecauseItsIndexHasNoLeader(t *testing.T) {
	r := newCutRig()
	r.down["leader"] = true
	var cause wire.Refusal
	for player := 0; cause == 0 && player < 10*shortQueue; player++ {
		cause = r.join(player, 1, 0)
		r.wait(500 * time.Millisecond)
	}
	if cause != wire.Refusal_BUSY {
		t.Errorf("its writes are refused as %v", cause)
	}
}
