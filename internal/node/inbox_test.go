package node

import (
	"context"
	"slices"
	"testing"

	"heatsink/internal/wire"
)

func TestAFloodOfHotRequestsNeitherDelaysNorDisplacesAColdOne(t *testing.T) {
	var in inbox
	hot, cold := &wire.Request{Heat: 1}, &wire.Request{}
	flood := 0
	for in.offer(queued{request: hot}) {
		flood++
	}
	if !in.offer(queued{request: cold}) || flood != maxHotQueued {
		t.Fatalf("the cold request was refused, or %d hot ones were queued", flood)
	}
	var next turn
	if in.take(&next); next.requests[0].request != cold || len(next.requests) != 1+turnHot {
		t.Errorf("the turn has %d requests, and begins with %v", len(next.requests), next.requests[0].request)
	}
}

func TestAFloodOfColdRequestsDoesNotStarveAHotOne(t *testing.T) {
	var in inbox
	for in.offer(queued{request: &wire.Request{}}) {
	}
	hot := &wire.Request{Heat: 1}
	in.offer(queued{request: hot})
	var next turn
	if in.take(&next); !slices.Contains(next.requests, queued{request: hot}) {
		t.Error("the hot request is still waiting")
	}
}

func TestPeersWaitForRoom(t *testing.T) {
	var in inbox
	m := &wire.PeerMessage{Kind: &wire.PeerMessage_Raft{Raft: &wire.RaftMessage{Context: make([]byte, mib)}}}
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	for range maxPeerBytes / mib {
		if err := in.deliver(impatient, nil, m); err != nil {
			t.Fatal(err)
		}
	}
	if in.deliver(impatient, nil, m) == nil {
		t.Fatal("a full inbox took another message")
	}
	delivered := make(chan error)
	go func() { delivered <- in.deliver(t.Context(), nil, m) }()
	in.take(new(turn))
	if err := <-delivered; err != nil {
		t.Error(err)
	}
}
