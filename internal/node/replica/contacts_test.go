package replica

import (
	"testing"

	"heatsink/internal/rpc/wire"
)

func TestAStrangerCanBeAnsweredUntilTheDescriptorHasCaughtUp(t *testing.T) {
	h, desc := newHost(), newState().Desc
	c := contacts{self: Name{7, 1, 1}, descriptor: func() *wire.Descriptor { return desc }, post: h.Send}
	for id := range uint64(maxStrangers + 1) {
		c.meet(4+id, &wire.Identity{Address: "z", Store: 40 + id})
	}
	desc.NextReplica = 6
	c.prune()
	for _, to := range []uint64{1, 2, 4, 5, 6} { // itself, a member, one crowded out, one removed, and one still to come
		c.send(to, &wire.PeerMessage{})
	}
	if len(h.sent) != 2 || h.sent[0].ToStore != 2 || h.sent[1].ToStore != 42 {
		t.Errorf("it sent %v", h.sent)
	}
}
