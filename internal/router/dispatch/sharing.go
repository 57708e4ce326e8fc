package dispatch

import (
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/fairness/share"
	"heatsink/internal/rpc/wire"
)

// A group's read must end by its earliest member's deadline. So a read with less
// than leastToShare left goes by itself, and doesn't cut short the others' wait for a leader.
const leastToShare = 2 * time.Second

// sharing gives a share.Router a lock. Its zero value is empty.
type sharing struct {
	any    atomic.Bool // spares the lock while no item is shared
	mu     sync.Mutex
	groups share.Router[reader]
}

// A reader is a member of a group. It holds its part of the router's capacity until it is answered.
type reader struct {
	req      *wire.Request
	deadline time.Time
	weight   int64
	answer   func(*wire.Reply)
}

// hearOfSharing takes the reply that settles a request.
func (t *Table) hearOfSharing(req *wire.Request, reply *wire.Reply) {
	if s := &t.sharing; req.Kind == wire.Request_GET && (reply.GatherNs != 0 || s.any.Load()) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.groups.Hear(t.now(), req, reply)
		s.any.Store(!s.groups.Empty())
	}
}

// gather takes a request if it is a GET for an item whose leader has asked for that, and reports whether it did.
func (t *Table) gather(r reader) bool {
	if !t.sharing.any.Load() || r.req.Kind != wire.Request_GET || time.Until(r.deadline) < leastToShare {
		return false
	}
	now := t.now()
	t.sharing.mu.Lock()
	group, first, at := t.sharing.groups.Join(now, r.req, r)
	t.sharing.mu.Unlock()
	switch {
	case group == nil:
		return false
	case now >= at: // a timer can be a millisecond late, so whoever comes first after the time sets off
		t.readFor(group)
	case first:
		time.AfterFunc(at-now, func() { t.readFor(group) })
	}
	return true
}

// readFor starts a group's read. However often that is tried, it is for those who had joined before the first try.
func (t *Table) readFor(group *share.Group[reader]) {
	t.sharing.mu.Lock()
	req := t.sharing.groups.Begin(t.now(), group)
	t.sharing.mu.Unlock()
	if req == nil {
		return
	}
	t.metrics.shared.Add(float64(req.Readers - 1))
	var deadline time.Time
	for r := range group.Members() {
		if deadline.IsZero() || r.deadline.Before(deadline) {
			deadline = r.deadline
		}
	}
	t.start(req, deadline, 0, func(reply *wire.Reply) {
		for r, granted := range group.Grants(reply) {
			t.answerReader(r, reply, granted > 0)
		}
	})
}

func (t *Table) answerReader(r reader, reply *wire.Reply, granted bool) {
	if !granted && reply.Status == wire.Reply_DONE {
		if reply.GatherNs == 0 { // the leader no longer shares
			t.start(r.req, r.deadline, r.weight, r.answer)
			return
		}
		reply = hotKey
	}
	t.capacity.leave(r.weight)
	r.answer(reply)
}
