package catalog

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// Raft keeps a leader that its peers can reach, though nobody else can. But nodes and routers report every second, and try the
// other processes when the elected one is silent. So a follower that hears from more of them than the leader does is better placed.
// They also try the others when it is only late, and a successor would have the same work and a catalog to load besides.
// So a leader concludes nothing if it has lately kept a report waiting, or is so short of CPU that reports may be waiting unread.

const (
	// callerLife covers a few reports.
	callerLife = 3 * time.Second
	// lateAfter is nearly as long as a caller waits before it tries another process too.
	lateAfter = 250 * time.Millisecond
	// maxCallers is far beyond any cluster. Callers name themselves.
	maxCallers = 20000
	// A leader hands over once so many looks in a row, this far apart, have shown a follower to be better placed.
	reachLooks, reachEvery = 3, time.Second
	// handoverRest is how long a process that has handed over takes the job again only if no fewer nodes and no fewer
	// routers reach it. Nodes and routers may reach different processes, and would otherwise pass it back and forth.
	handoverRest = time.Minute
)

// Callers are the nodes, or the routers, that have lately tried to report to this process.
type Callers struct {
	mu      sync.Mutex
	heard   map[string]time.Time
	waiting map[string]int // reports that have yet to be answered
	late    time.Time      // when one last ended that had been kept waiting
}

// Hear notes a report, whether or not this process is elected. Call done once it has been answered or given up.
func (c *Callers) Hear(address string) (done func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heard == nil {
		c.heard, c.waiting = map[string]time.Time{}, map[string]int{}
	}
	began := time.Now()
	if _, known := c.heard[address]; known || len(c.heard) < maxCallers {
		c.heard[address] = began
	}
	c.waiting[address]++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.waiting[address]--; c.waiting[address] == 0 {
			delete(c.waiting, address)
		}
		if time.Since(began) >= lateAfter {
			c.late = time.Now()
		}
	}
}

// Waits reports whether this process has a report of the caller's that it has yet to answer.
func (c *Callers) Waits(address string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.waiting[address] > 0
}

// keptWaiting reports whether this process's lateness may have sent some to the others, who would still count them.
func (c *Callers) keptWaiting() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for address := range c.waiting {
		if time.Since(c.heard[address]) >= lateAfter {
			return true
		}
	}
	return time.Since(c.late) <= callerLife
}

func (c *Callers) count() uint32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	for address, at := range c.heard {
		if time.Since(at) > callerLife {
			delete(c.heard, address)
		}
	}
	return uint32(len(c.heard))
}

// showReach completes a running member's standing. One whose disk has stalled is of use to nobody.
func (m *Member) showReach(s *wire.CatalogStanding) {
	if m.Stalled() {
		return
	}
	at := m.handedOver.Load()
	s.Nodes, s.Routers, s.Resting = m.Nodes.count(), m.Routers.count(), at != nil && time.Since(*at) < handoverRest
}

// betterPlaced returns the process that most nodes and routers reach, among those that more of either reach than this one; or -1.
func (v view) betterPlaced(self int) int {
	best := -1
	for i, s := range v {
		better := s.GetNodes() > v[self].Nodes || s.GetRouters() > v[self].Routers
		worse := s.GetNodes() < v[self].Nodes || s.GetRouters() < v[self].Routers
		if better && !(worse && s.Resting) && (best < 0 || s.Nodes+s.Routers > v[best].Nodes+v[best].Routers) {
			best = i
		}
	}
	return best
}

// WatchReach must run while the term is being served, and no sooner: callers that are turned away try all the processes.
func (m *Member) WatchReach(ctx context.Context, term *Term) {
	for looks, starved := 0, (time.Time{}); ctx.Err() == nil; {
		if !waitPromptly(ctx, reachEvery) {
			starved = time.Now()
		}
		v := m.look(ctx)
		better := v.betterPlaced(m.self)
		if better < 0 || time.Since(starved) <= callerLife || m.Nodes.keptWaiting() || m.Routers.keptWaiting() {
			looks = 0
			continue
		}
		looks++
		if looks < reachLooks {
			continue
		}
		looks = 0
		slog.Warn("catalog: handing over to a process that more nodes or routers reach", "to", m.cfg.Controls[better],
			"its_nodes", v[better].Nodes, "its_routers", v[better].Routers, "nodes", v[m.self].Nodes, "routers", v[m.self].Routers)
		m.handedOver.Store(new(time.Now()))
		term.etcd.handOver(ctx, v[better].Member)
	}
}

// waitPromptly reports whether goroutines that became ready meanwhile got their turns in good time.
func waitPromptly(ctx context.Context, period time.Duration) (prompt bool) {
	const samples = 10
	prompt = true
	for range samples {
		due := time.Now().Add(period / samples)
		wait.For(ctx, period/samples)
		runtime.Gosched() // one that a timer wakes goes first, and one that a packet wakes goes last
		prompt = prompt && time.Since(due) < lateAfter
	}
	return prompt
}

// handOver may fail, and the caller then finds that it still leads.
func (e *etcd) handOver(ctx context.Context, to uint64) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	_ = e.Server.MoveLeader(ctx, uint64(e.Server.MemberID()), to)
}
