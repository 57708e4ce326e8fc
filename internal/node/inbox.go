package node

import (
	"cmp"
	"context"
	"sync"
	"time"

	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

const (
	// Each lane holds about a tenth of a second of a shard's work. A longer queue would only
	// turn a refusal into a timeout. Hot keys get less, so they are the first to be told.
	maxColdQueued = 8192
	maxHotQueued  = 4096
	maxLaneBytes  = 64 * mib

	// A turn ends with a flush, so these bound how long a new cold request can wait behind others.
	turnRequests = 256
	turnHot      = 32
	// minTurnHot keeps the hot lane moving under a flood of cold requests: all get an answer.
	minTurnHot = 4
	// Where requests are dear, as scans are, a turn takes only as many as fit in turnTime.
	turnTime        = 50 * time.Millisecond
	minTurnRequests = 2 * minTurnHot

	// turnPeerBytes of messages are written at once, so that a disk that they fill is noticed before the rest are taken.
	turnPeerBytes = 2 * mib

	// maxPeerBytes bounds the messages from other nodes. Beyond it their streams wait.
	maxPeerBytes = 64 * mib
)

// An inbox is all that waits for one worker. Events go first and keep their order;
// then cold requests; then hot ones.
type inbox struct {
	wake chan struct{}

	mu        sync.Mutex
	events    []event
	peerBytes int
	drained   chan struct{} // if not nil, closed when events are next taken
	lanes     [2]lane
}

// An event is a message from a peer, or else a function to call. Functions aren't counted:
// whoever posts one waits for it, or has only so many to post, such as one for each sync.
type event struct {
	from    *wire.Identity
	message *wire.PeerMessage
	size    int
	call    func(now time.Duration)
}

type queued struct {
	from    *routerStream
	request *wire.Request
	arrived time.Duration
}

// stale reports whether the request has spent half its time in the inbox. A lane of dear requests holds far more than
// a tenth of a second's work. Served in order, each would be answered only after its router had given up on it.
func (q queued) stale(now time.Duration) bool {
	return now-q.arrived > time.Duration(q.request.TimeoutMs)*time.Millisecond/2
}

type lane struct {
	waiting []queued
	bytes   int
}

func laneOf(hot bool) link.Lane {
	if hot {
		return link.Hot
	}
	return link.Cold
}

func (in *inbox) post(call func(now time.Duration)) {
	in.mu.Lock()
	in.events = append(in.events, event{call: call})
	in.mu.Unlock()
	wait.Wake(in.wake)
}

// deliver queues a peer's message, waiting for room if need be. The caller signals wake.
func (in *inbox) deliver(ctx context.Context, from *wire.Identity, m *wire.PeerMessage) error {
	size := m.SizeVT()
	in.mu.Lock()
	for in.peerBytes >= maxPeerBytes {
		if in.drained == nil {
			in.drained = make(chan struct{})
		}
		drained := in.drained
		in.mu.Unlock()
		wait.Wake(in.wake)
		select {
		case <-drained:
		case <-ctx.Done():
			return ctx.Err()
		}
		in.mu.Lock()
	}
	in.events = append(in.events, event{from: from, message: m, size: size})
	in.peerBytes += size
	in.mu.Unlock()
	return nil
}

// offer queues a request, or reports that its lane is full. The caller signals wake.
func (in *inbox) offer(q queued) bool {
	which := laneOf(q.request.Heat > 0)
	limit := [...]int{link.Cold: maxColdQueued, link.Hot: maxHotQueued}[which]
	in.mu.Lock()
	defer in.mu.Unlock()
	l := &in.lanes[which]
	if len(l.waiting) >= limit || l.bytes >= maxLaneBytes {
		return false
	}
	l.waiting, l.bytes = append(l.waiting, q), l.bytes+len(q.request.Body)
	return true
}

// A turn is what a worker does between two flushes.
type turn struct {
	events   []event
	requests []queued
	cold     int      // the first so many of them
	stale    []queued // to be refused
	backlog  int      // requests left in the inbox
	room     int      // for requests in the next one; zero for the most
}

// pace takes the time that the turn's requests took.
func (t *turn) pace(took time.Duration) {
	if took > turnTime {
		t.room = max(minTurnRequests, int(time.Duration(len(t.requests))*turnTime/took))
	} else if len(t.requests) > 0 {
		t.room = min(2*t.room, turnRequests)
	}
}

// take refills the turn.
func (in *inbox) take(t *turn, now time.Duration) {
	clear(t.events)
	clear(t.stale)
	clear(t.requests)
	in.mu.Lock()
	defer in.mu.Unlock()
	t.events, in.events, in.peerBytes = in.events, t.events[:0], 0
	if in.drained != nil {
		close(in.drained)
		in.drained = nil
	}
	cold, hot := &in.lanes[link.Cold], &in.lanes[link.Hot]
	room := cmp.Or(t.room, turnRequests)
	t.stale = hot.takeStale(cold.takeStale(t.stale[:0], now, room), now, room)
	t.requests = cold.take(t.requests[:0], room-minTurnHot)
	t.cold = len(t.requests)
	t.requests = hot.take(t.requests, min(turnHot, room-len(t.requests)))
	t.backlog = len(cold.waiting) + len(hot.waiting)
}

// takeStale leaves a turn's worth, so a node that was only held up refuses nothing that it can serve at once.
func (l *lane) takeStale(to []queued, now time.Duration, room int) []queued {
	n := 0
	for n < len(l.waiting)-room && l.waiting[n].stale(now) {
		n++
	}
	return l.take(to, n)
}

func (l *lane) take(to []queued, most int) []queued {
	taken := l.waiting[:min(most, len(l.waiting))]
	for _, q := range taken {
		l.bytes -= len(q.request.Body)
	}
	to = append(to, taken...)
	clear(taken)
	if len(taken) == len(l.waiting) {
		l.waiting = l.waiting[:0]
	} else {
		l.waiting = l.waiting[len(taken):]
	}
	return to
}
