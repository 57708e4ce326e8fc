package httpd

import (
	"cmp"
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/router/lane"
)

const (
	// spareFiles are kept from clients, for streams to nodes and calls to control; or a quarter of all, if that is fewer.
	spareFiles = 4096
	// evictedShare of a limit is freed at once, so that choosing whom to evict is rare.
	evictedShare = 16
	// patrols are made in the time allowed for a transfer. They stand in for a timer on every read and write.
	patrols = 30
	// arrivalGrace is how long a server that is stopping waits for the rest of a request. It is part of Limits.Drain.
	arrivalGrace = 500 * time.Millisecond
)

// A roster knows every connection, and what each holds.
//
// A limit that turned newcomers away would give the whole router to whoever reached it first. So
// at a limit the roster evicts, and chooses so that a client that is being served has nothing to fear.
type roster struct {
	limits    Limits
	slots     []atomic.Pointer[conn]
	free      chan int32   // slots
	strangers atomic.Int64 // connections that aren't trusted
	bodies    budget
	turns     *lane.Lane

	mu       sync.Mutex
	byClient map[netip.Addr]int
}

func newRoster(limits Limits, files int) *roster {
	room := min(limits.Connections, files-min(spareFiles, files/4))
	slog.Debug("clients' connections are bounded", "files", files, "connections", room)
	r := &roster{limits: limits, slots: make([]atomic.Pointer[conn], room), free: make(chan int32, room), byClient: map[netip.Addr]int{}}
	r.turns = lane.New(max(1, limits.Turns), 0)
	r.bodies = budget{roster: r, most: limits.Bodies, held: map[*conn]int64{}}
	for slot := range int32(room) {
		r.free <- slot
	}
	return r
}

// add fills the slot that the connection was given.
func (r *roster) add(c *conn) {
	c.sparedUntil.Store(sinceStart() + int64(r.limits.FirstRequest))
	r.strangers.Add(1)
	r.slots[c.slot].Store(c)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byClient[c.client]++; r.limits.ConnectionsPerClient > 0 && r.byClient[c.client] > r.limits.ConnectionsPerClient {
		c.evict(ErrGreedyClient)
	}
}

func (r *roster) remove(c *conn) {
	r.mu.Lock()
	if r.byClient[c.client]--; r.byClient[c.client] == 0 {
		delete(r.byClient, c.client)
	}
	r.mu.Unlock()
	if !c.trusted.Load() {
		r.strangers.Add(-1)
	}
	r.slots[c.slot].Store(nil)
	r.free <- c.slot
}

func (r *roster) all(yield func(*conn) bool) {
	for i := range r.slots {
		if c := r.slots[i].Load(); c != nil && !yield(c) {
			return
		}
	}
}

// worstFirst lists the connections that have any fault, by how great it is.
func (r *roster) worstFirst(fault func(*conn) float64) []*conn {
	type judged struct {
		*conn
		fault float64 // it changes, and must hold still to be sorted
	}
	var list []judged
	for c := range r.all {
		if f := fault(c); f > 0 {
			list = append(list, judged{c, f})
		}
	}
	slices.SortFunc(list, func(a, b judged) int { return cmp.Compare(b.fault, a.fault) })
	conns := make([]*conn, len(list))
	for i, j := range list {
		conns[i] = j.conn
	}
	return conns
}

// makeRoom returns true once there is some room, or false when the context ends.
func (r *roster) makeRoom(ctx context.Context, room func() int, evict func()) bool {
	for room() <= 0 && ctx.Err() == nil {
		evict()
		// If they are all being served, none goes at once.
		for began := time.Now(); room() <= 0 && time.Since(began) < lastWordsTimeout; {
			time.Sleep(time.Millisecond)
		}
	}
	return ctx.Err() == nil
}

func (r *roster) freeSlots() int { return len(r.free) }

func (r *roster) placesForStrangers() int { return r.limits.Strangers - int(r.strangers.Load()) }

// few is a small part of the strangers that there may be.
func (r *roster) few() int { return max(1, min(len(r.slots), r.limits.Strangers)/evictedShare) }

// evictSilent evicts those that have been silent longest, and strangers rather than trusted connections.
// But every connection begins as a stranger, so a few are always left to prove themselves, and each has the time to.
// An answer to a trusted one is cut short only if nobody else could make way.
func (r *roster) evictSilent() {
	few, now := r.few(), sinceStart()
	trustedToo := len(r.free) == 0 && r.strangers.Load() < int64(2*few)
	victims := r.worstFirst(func(c *conn) float64 {
		if c.trusted.Load() && !trustedToo || !c.trusted.Load() && now < c.sparedUntil.Load() {
			return 0
		}
		return c.waited(now)
	})
	if others := slices.DeleteFunc(slices.Clone(victims), (*conn).takesAnAnswer); len(others) > 0 {
		victims = others
	}
	for _, c := range victims[:min(few, len(victims))] {
		c.evict(ErrCrowded)
	}
}

// watch evicts the connections that are out of time, until the context ends.
func (r *roster) watch(ctx context.Context) {
	patrol := time.NewTicker(r.limits.Transfer / patrols)
	defer patrol.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-patrol.C:
		}
		now := sinceStart()
		for c := range r.all {
			phase, allowed := c.phase.Load(), r.limits.Transfer // before since, which is stored first
			if phase == idle && c.trusted.Load() {
				allowed = r.limits.Idle
			}
			if phase != serving && c.waited(now) > float64(allowed) {
				c.evict(ErrTooSlow)
			}
		}
	}
}

// drain closes every connection, once it has been answered.
func (r *roster) drain() {
	timeout := time.After(r.limits.Drain)
	arriving := slices.DeleteFunc(slices.Collect(r.all), r.dismiss)
	for began := time.Now(); len(arriving) > 0 && time.Since(began) < arrivalGrace; {
		time.Sleep(time.Millisecond)
		arriving = slices.DeleteFunc(arriving, r.dismiss)
	}
	for _, c := range arriving {
		c.evict(ErrStopping)
	}
	for open := len(r.slots); open > 0; {
		select {
		case <-r.free:
			open--
		case <-timeout:
			if !r.awaitAnswers() {
				slog.Warn("stopped with client connections still open", "connections", open)
				return
			}
			timeout = time.After(lastWordsTimeout)
		}
	}
}

// awaitAnswers gives the answers that have begun the rest of their time, since no client can be told of an error in the middle of one.
// It reports whether there were any.
func (r *roster) awaitAnswers() (waited bool) {
	for c := range r.all {
		if !c.takesAnAnswer() {
			continue
		}
		for due := c.since.Load() + int64(r.limits.Transfer); r.slots[c.slot].Load() == c && sinceStart() < due; {
			waited = true
			time.Sleep(time.Millisecond)
		}
	}
	return waited
}

// dismiss has a connection closed between requests. It returns false if one is arriving: SDKs write the head and the body apart.
func (r *roster) dismiss(c *conn) bool {
	if r.slots[c.slot].Load() != c {
		return true // it has closed already
	}
	if c.phase.Load() == reading {
		return false
	}
	c.dismissed.Store(true)
	c.evict(ErrStopping)
	return true
}

// A budget bounds the memory of large bodies.
//
// When it is spent, it evicts by bytes held times the time for which the client has kept the router waiting.
// A request that arrives at the speed of the network is the last to go, however many others are stalled.
type budget struct {
	roster *roster
	most   int64

	mu   sync.Mutex
	used int64
	held map[*conn]int64
}

// hold sets how many bytes a connection holds. That may evict it, or others.
func (b *budget) hold(c *conn, bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.forget(c); bytes == 0 {
		return
	}
	b.held[c] = int64(bytes)
	if b.used += int64(bytes); b.used <= b.most {
		return
	}
	now := sinceStart()
	for _, victim := range b.roster.worstFirst(func(c *conn) float64 {
		if c.phase.Load() != reading {
			return 0
		}
		return float64(b.held[c]) * c.waited(now)
	}) {
		if b.used <= b.most-b.most/evictedShare || victim == c && b.used <= b.most {
			return // the newcomer isn't evicted for the sake of the margin
		}
		b.forget(victim) // it is about to let go
		victim.evict(ErrNoMemory)
	}
}

func (b *budget) forget(c *conn) {
	b.used -= b.held[c]
	delete(b.held, c)
}

var start = time.Now()

// sinceStart is the monotonic clock, as a number that can be stored atomically.
func sinceStart() int64 { return int64(time.Since(start)) }
