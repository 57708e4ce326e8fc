package node

import (
	"context"
	"slices"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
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
	if in.take(&next, 0); next.requests[0].request != cold || len(next.requests) != 1+turnHot {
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
	if in.take(&next, 0); !slices.Contains(next.requests, queued{request: hot}) {
		t.Error("the hot request is still waiting")
	}
}

func TestABacklogIsCutToWhatCanStillBeAnsweredInTime(t *testing.T) {
	const old, fresh = 1000, 100
	var in inbox
	offer := func(n int, at time.Duration) {
		for range n {
			in.offer(queued{request: &wire.Request{TimeoutMs: 4000}, arrived: at})
		}
	}
	var next turn
	offer(turnRequests, 0)
	if in.take(&next, 3*time.Second); len(next.stale) > 0 {
		t.Errorf("%d were refused, though there is no backlog", len(next.stale))
	}
	in.take(&next, 3*time.Second)
	offer(old, 3*time.Second)
	offer(turnRequests+fresh, 5*time.Second)
	if in.take(&next, 6*time.Second); len(next.stale) != old || next.requests[0].arrived != 5*time.Second {
		t.Errorf("%d of %d old requests were refused", len(next.stale), old)
	}
}

func TestTurnsAreShortWhileRequestsAreDear(t *testing.T) {
	var in inbox
	for in.offer(queued{request: &wire.Request{}}) {
	}
	var next turn
	play := func(each time.Duration) time.Duration {
		var took time.Duration
		for range 8 {
			in.take(&next, 0)
			took = time.Duration(len(next.requests)) * each
			next.pace(took)
		}
		return took
	}
	if took := play(2 * time.Millisecond); took > 2*turnTime {
		t.Errorf("a turn took %v", took)
	}
	if play(time.Microsecond); len(next.requests) != turnRequests-minTurnHot {
		t.Errorf("a turn has only %d cheap requests", len(next.requests))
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
	in.take(new(turn), 0)
	if err := <-delivered; err != nil {
		t.Error(err)
	}
}
