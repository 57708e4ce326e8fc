package shard

import (
	"slices"
	"testing"

	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
)

func TestEarlyMessagesAreKeptForAWhileButNotPastTheirSendersRestart(t *testing.T) {
	e := earlyMessages{peer: func(string) replica.Peer { return replica.Peer{Boot: 2} }}
	for _, m := range []struct{ boot, to uint64 }{{2, 1}, {1, 1}, {2, 1}, {1, 2}, {2, 3}, {2, 3}, {2, 4}} {
		e.keep(1, &wire.Identity{Boot: m.boot}, &wire.PeerMessage{To: m.to})
	}
	if taken := e.take(replica.Name{Replica: 1}); len(taken) != 2 {
		t.Errorf("the first replica heard %d messages, want the 2 of the present run", len(taken))
	}
	var offered []uint64
	lastChance := func(name replica.Name) {
		if offered = append(offered, name.Replica); name.Replica == 3 {
			e.take(name)
		}
	}
	if e.expire(earlyPatience, lastChance); offered != nil {
		t.Errorf("%v expired too soon", offered)
	}
	if e.expire(e.next(), lastChance); !slices.Equal(offered, []uint64{3, 4}) || e.next() != 0 || e.bytes != 0 {
		t.Errorf("replicas %v were offered, and %d bytes are left", offered, e.bytes)
	}
}

func TestEarlyMessagesAreBounded(t *testing.T) {
	var e earlyMessages
	for range maxEarly + 1 {
		e.keep(1, nil, new(wire.PeerMessage))
	}
	if len(e.kept) != maxEarly {
		t.Errorf("%d are kept", len(e.kept))
	}
}
