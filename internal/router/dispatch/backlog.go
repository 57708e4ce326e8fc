package dispatch

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	// maxBacklog is what one router keeps for one leaderless partition: the slowest
	// failover's worth at five times the default ceiling, were it the only router.
	maxBacklog = 4096
	// maxHotBacklog is the part of it that hot keys may have. A new leader could
	// admit no more of them before they ran out of time.
	maxHotBacklog = 1024
	// crowd is how many requests a key may have waiting before it counts as hot
	// here, even if no leader ever said so. It is above one player's burst.
	crowd = 16
	// firstWindow is how many requests a router releases before it has seen one served.
	firstWindow = 16
)

// A backlog is the requests that wait for one partition's leader. Cold keys leave first,
// oldest first, and are evicted last, and copies of one write take a single place.
//
// Release is clocked by the leader, like TCP's slow start: a window of requests is out
// at a time, and widens with each that isn't refused. A fixed rate would have to guess
// the ceiling, the number of routers and the new leader's other work.
type backlog struct {
	cold, hot []*call
	perKey    map[uint64]int
	writes    map[string]*call // by request ID
	out       int              // released, and not yet back
	window    int
}

func newBacklog() *backlog {
	return &backlog{perKey: map[uint64]int{}, writes: map[string]*call{}, window: firstWindow}
}

func (b *backlog) len() int { return len(b.cold) + len(b.hot) }

// join makes c share the next try of a waiting copy of the same write, if there is one.
// That try may last until the first copy's deadline, so c's must be no earlier.
func (b *backlog) join(c *call) bool {
	first := b.writes[string(c.req.RequestId)]
	if first == nil || !sameWrite(first.req, c.req) || c.deadline.Before(first.deadline) {
		return false
	}
	first.joined = append(first.joined, c)
	return true
}

func sameWrite(a, b *wire.Request) bool {
	return a.Kind == b.Kind && a.Hash == b.Hash && bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Body, b.Body)
}

// add queues c, and returns whoever had to give way, which may be c itself, or nil.
// The hot request to go is the newest, so that waiting is never wasted.
func (b *backlog) add(c *call) (evicted *call) {
	if c.req.Heat > 0 || b.perKey[c.req.Hash] >= crowd {
		if len(b.hot) >= maxHotBacklog || b.len() >= maxBacklog {
			return c
		}
		b.hot = append(b.hot, c)
	} else {
		if b.len() >= maxBacklog {
			if len(b.hot) == 0 {
				return c
			}
			last := len(b.hot) - 1
			evicted, b.hot = b.hot[last], b.hot[:last]
			b.forget(evicted)
		}
		// Those that were sent to a silent leader come back last, but have waited longest.
		place := sort.Search(len(b.cold), func(i int) bool { return b.cold[i].began.After(c.began) })
		b.cold = slices.Insert(b.cold, place, c)
	}
	b.perKey[c.req.Hash]++
	if c.req.Kind == wire.Request_WRITE {
		b.writes[string(c.req.RequestId)] = c
	}
	return evicted
}

// release returns the next request to go, or nil if none waits or the window is full.
func (b *backlog) release() *call {
	lane := &b.cold
	if len(b.cold) == 0 {
		lane = &b.hot
	}
	if len(*lane) == 0 || b.out >= b.window {
		return nil
	}
	c := (*lane)[0]
	*lane = (*lane)[1:]
	b.forget(c)
	b.out++
	return c
}

// returned takes the end of a released request's try.
func (b *backlog) returned(reply *wire.Reply) {
	b.out--
	if reply.Status != wire.Reply_REFUSED && !astray(reply) {
		b.window++
	}
}

// expire removes and returns the requests whose deadline is no later than the given time.
func (b *backlog) expire(by time.Time) (expired []*call) {
	late := func(c *call) bool {
		if c.deadline.After(by) {
			return false
		}
		b.forget(c)
		expired = append(expired, c)
		return true
	}
	b.cold, b.hot = slices.DeleteFunc(b.cold, late), slices.DeleteFunc(b.hot, late)
	return expired
}

func (b *backlog) forget(c *call) {
	if b.perKey[c.req.Hash]--; b.perKey[c.req.Hash] == 0 {
		delete(b.perKey, c.req.Hash)
	}
	if b.writes[string(c.req.RequestId)] == c {
		delete(b.writes, string(c.req.RequestId))
	}
}
