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
	groups share.Router[*reader]
}

// A reader is a member of a group. Its goroutine waits for one reply, which is nil if it should send for itself.
type reader struct {
	deadline time.Time
	reply    chan *wire.Reply
}

// get answers a GET, together with others for the same item if its leader has asked for that.
func (t *Table) get(req *wire.Request, deadline time.Time) *wire.Reply {
	if t.sharing.any.Load() && time.Until(deadline) >= leastToShare {
		if reply := t.getTogether(req, deadline); reply != nil {
			return reply
		}
	}
	return t.getAlone(req, deadline)
}

func (t *Table) getAlone(req *wire.Request, deadline time.Time) *wire.Reply {
	reply := t.send(req, deadline)
	if s := &t.sharing; reply.GatherNs != 0 || s.any.Load() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.groups.Hear(t.now(), req, reply)
		s.any.Store(!s.groups.Empty())
	}
	return reply
}

// getTogether returns nil if the request wasn't shared after all.
func (t *Table) getTogether(req *wire.Request, deadline time.Time) *wire.Reply {
	r := &reader{deadline, make(chan *wire.Reply, 1)}
	t.sharing.mu.Lock()
	group, first, at := t.sharing.groups.Join(t.now(), req, r)
	t.sharing.mu.Unlock()
	switch {
	case group == nil:
		return nil
	case first:
		time.Sleep(at - t.now())
		t.getFor(group)
	default:
		t.metrics.shared.Inc()
	}
	return <-r.reply
}

// getFor makes a group's read. However often it is tried, it is for those who had joined before the first try.
func (t *Table) getFor(group *share.Group[*reader]) {
	t.sharing.mu.Lock()
	req := t.sharing.groups.Begin(t.now(), group)
	t.sharing.mu.Unlock()
	var deadline time.Time
	for r := range group.Members() {
		if deadline.IsZero() || r.deadline.Before(deadline) {
			deadline = r.deadline
		}
	}
	reply := t.getAlone(req, deadline)
	for r, granted := range group.Grants(reply) {
		switch {
		case granted > 0 || reply.Status != wire.Reply_DONE:
			r.reply <- reply
		case reply.GatherNs != 0:
			r.reply <- hotKey
		default: // the leader no longer shares
			r.reply <- nil
		}
	}
}
