package node

import (
	"context"
	"slices"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// A desk works off an inbox in simulated time.
type desk struct {
	*inbox
	now             time.Duration
	takes           map[uint64]time.Duration // for each request, by table
	served, refused []*wire.Request
}

func newDesk() *desk {
	return &desk{inbox: newInbox(), takes: map[uint64]time.Duration{0: requestCost}}
}

func (d *desk) put(n int, req *wire.Request) {
	req.TimeoutMs = 4000
	for range n {
		for _, q := range d.offer(queued{request: req, arrived: d.now}) {
			d.refused = append(d.refused, q.request)
		}
	}
}

func (d *desk) work() bool {
	return d.turn(func() time.Duration { return d.now },
		func(q queued, _ time.Duration) {
			d.served, d.now = append(d.served, q.request), d.now+d.takes[q.request.Table]
		},
		func(q queued) { d.refused = append(d.refused, q.request) })
}

func TestAFloodOfHotRequestsNeitherDelaysNorDisplacesAColdOne(t *testing.T) {
	d, cold := newDesk(), &wire.Request{}
	d.put(maxQueued+1, &wire.Request{Heat: 1})
	d.put(1, cold)
	if d.work(); len(d.refused) != 2 || slices.Contains(d.refused, cold) || d.served[0] != cold {
		t.Errorf("refused %v, and began with %v", d.refused, d.served[0])
	}
}

func TestAFloodOfColdRequestsDoesNotStarveAHotOne(t *testing.T) {
	d, hot := newDesk(), &wire.Request{Heat: 1}
	d.put(maxQueued, &wire.Request{})
	d.put(1, hot)
	if d.work(); !slices.Contains(d.served, hot) {
		t.Error("the hot request is still waiting")
	}
}

func TestABacklogIsCutToWhatCanStillBeAnsweredInTime(t *testing.T) {
	const few, old, fresh = 100, 1000, 100
	d := newDesk()
	d.put(few, &wire.Request{})
	d.now += 3 * time.Second
	if d.work(); len(d.refused) > 0 {
		t.Errorf("%d were refused, though there is no backlog", len(d.refused))
	}
	d.put(old, &wire.Request{})
	d.now += 3 * time.Second
	d.put(old, &wire.Request{Heat: 1})
	d.now += 50 * time.Millisecond
	d.put(fresh, &wire.Request{Id: 1})
	if d.work(); d.requests.Len() != fresh || slices.ContainsFunc(d.refused, func(r *wire.Request) bool { return r.Id == 1 }) {
		t.Errorf("%d are left, of which %d should be", d.requests.Len(), fresh)
	}
}

func TestATableWithDearRequestsGetsShortTurnsAndNoMoreThanItsShare(t *testing.T) {
	d, dear, cheap := newDesk(), &wire.Request{Table: 1}, &wire.Request{}
	d.takes[1] = 2 * turnTime
	d.put(4, dear)
	d.put(2000, cheap)
	for range 50 { // both keep sending
		before := len(d.served)
		began := d.now
		if d.work(); d.now-began > 3*turnTime {
			t.Fatalf("a turn took %v", d.now-began)
		}
		for _, req := range d.served[before:] {
			d.put(1, req)
		}
	}
	spent := time.Duration(len(slices.DeleteFunc(d.served, func(r *wire.Request) bool { return r != dear }))) * d.takes[1]
	if spent > d.now*2/3 || spent < d.now/3 {
		t.Errorf("the dear table had %v of %v", spent, d.now)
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
	in.takeEvents(nil)
	if err := <-delivered; err != nil {
		t.Error(err)
	}
}
