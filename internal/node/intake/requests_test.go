package intake

import (
	"slices"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// A desk works off an inbox in simulated time.
type desk struct {
	*Requests
	now, eventsTook time.Duration
	takes           map[uint64]time.Duration // for each request, by table
	served, refused []*wire.Request
}

func newDesk() *desk {
	return &desk{Requests: NewRequests(), takes: map[uint64]time.Duration{0: requestCost}}
}

func (d *desk) put(n int, req *wire.Request) {
	req.TimeoutMs = 4000
	for range n {
		for _, q := range d.Offer(Request{Request: req, Arrived: d.now}) {
			d.refused = append(d.refused, q.Request)
		}
	}
}

func (d *desk) work() bool {
	return d.Turn(func() time.Duration { return d.now }, d.eventsTook,
		func(q Request, _ time.Duration) {
			d.served, d.now = append(d.served, q.Request), d.now+d.takes[q.Request.Table]
		},
		func(q Request) { d.refused = append(d.refused, q.Request) })
}

func TestAFloodOfHotRequestsNeitherDelaysNorDisplacesAColdOne(t *testing.T) {
	d, cold := newDesk(), &wire.Request{}
	d.put(MaxQueued+1, &wire.Request{Heat: 1})
	d.put(1, cold)
	if d.work(); len(d.refused) != 2 || slices.Contains(d.refused, cold) || d.served[0] != cold {
		t.Errorf("refused %v, and began with %v", d.refused, d.served[0])
	}
}

func TestAFloodOfColdRequestsDoesNotStarveAHotOne(t *testing.T) {
	d, hot := newDesk(), &wire.Request{Heat: 1}
	d.put(MaxQueued, &wire.Request{})
	d.put(1, hot)
	if d.work(); !slices.Contains(d.served, hot) {
		t.Error("the hot request is still waiting")
	}
}

// Peers' messages have made each turn 40 ms long, and the node's own requests need a tenth of its time.
func TestPeersMessagesDoNotCrowdOutRequests(t *testing.T) {
	d := newDesk()
	d.takes[0], d.eventsTook = 40*time.Microsecond, 6*time.Millisecond
	for range 100 {
		d.put(100, &wire.Request{})
		d.now += 40 * time.Millisecond
		if d.work() {
			t.Fatalf("only %d requests had their turn", len(d.served))
		}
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
	if d.work(); d.queue.Len() != fresh || slices.ContainsFunc(d.refused, func(r *wire.Request) bool { return r.Id == 1 }) {
		t.Errorf("%d are left, of which %d should be", d.queue.Len(), fresh)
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
