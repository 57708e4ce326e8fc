package replica

import (
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// A Peer is what a node knows of the node at another address.
// The zero Peer stands for one of which there has been no news yet, good or bad.
type Peer struct {
	Address     string
	Store, Boot uint64 // from its latest handshake
	// Alive holds from a handshake until round trips stop.
	Alive bool
	// Epoch changes whenever either side may have given the other up for dead, or a
	// message between them may have been lost. While it stays the same, a follower
	// there that has accepted a leader here won't help to elect another.
	Epoch uint64
	// LeaseEnds is until when it had been promised otherwise, when it was last given up.
	LeaseEnds time.Duration
	// OthersBy is set if this node was cut off from everyone when the peer came back. It is by when the rest should have too.
	OthersBy time.Duration
	// It is too slow even to follow. Catching it up would load its leaders, and it would only fall behind again.
	Overwhelmed bool
}

func (p Peer) known() bool { return p.Address != "" }

// A Neighbourhood answers a replica's questions about nodes.
type Neighbourhood interface {
	Self() *wire.Identity
	Peer(address string) Peer
	// Lease returns until when the peer is sure not to give this node up for dead,
	// and the Epoch for which that holds.
	Lease(address string) (epoch uint64, until time.Duration)
	// Lost reports whether an operator has declared the store lost for good.
	Lost(store uint64) bool
}

// Majority returns the highest value that a majority of the voters has reached.
// During a change of membership that must hold among both the old and the new voters.
func Majority[T ~int64](desc *wire.Descriptor, value func(*wire.Member) T) T {
	var oldRoom, newRoom [3]T
	before, after := oldRoom[:0], newRoom[:0]
	for _, m := range desc.Members {
		if !m.Votes() {
			continue
		}
		v := value(m)
		if m.Role != wire.Member_INCOMING {
			before = append(before, v)
		}
		if m.Role != wire.Member_OUTGOING {
			after = append(after, v)
		}
	}
	slices.Sort(before)
	slices.Sort(after)
	return min(before[(len(before)-1)/2], after[(len(after)-1)/2])
}
