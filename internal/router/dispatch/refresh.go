package dispatch

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

const (
	// catalogTimeout is how long control is waited for before nodes are asked instead.
	catalogTimeout = time.Second
	// refreshGap is the least time between two refreshes of a table. Up to as much again
	// is added at random, so that routers that lost the same partition drift apart.
	refreshGap = time.Second
	// maxStrangers is how many nodes with no known tie to a table are asked about it at once.
	maxStrangers = 32
)

// ErrNoTable says that the table has been deleted.
var ErrNoTable = errors.New("the table has been deleted")

// refreshSoon starts a refresh, unless one is running or has just run. The caller holds the mutex.
func (t *Table) refreshSoon() {
	if t.refreshing || time.Now().Before(t.nextRefresh) {
		return
	}
	t.refreshing = true
	go func() {
		t.refresh(t.ctx)
		t.mu.Lock()
		defer t.mu.Unlock()
		t.refreshing, t.nextRefresh = false, time.Now().Add(refreshGap+rand.N(refreshGap))
	}()
}

// refresh is the last resort, for when no member of a route knows better. Replies
// correct everything else, so a split or a failover never reaches control.
func (t *Table) refresh(ctx context.Context) {
	t.metrics.refreshes.Inc()
	catalogCtx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	switch routes, err := t.catalog(catalogCtx); {
	case err == nil:
		t.learn(routes)
	case errors.Is(err, ErrNoTable):
		t.Drop()
	default:
		t.newSurvey().ask(ctx, t.anyoneWhoMightKnow())
	}
}

// anyoneWhoMightKnow names the table's nodes, and some others: a small table may have left them all.
func (t *Table) anyoneWhoMightKnow() questions {
	q := questions{}
	t.nodesMu.Lock()
	for address := range t.nodes { // in random order
		if len(q) < maxStrangers {
			q[address] = nil
		}
	}
	t.nodesMu.Unlock()
	for _, route := range t.knownRoutes().Overlapping(keyspace.All) {
		for _, m := range route.Desc.Members {
			q[m.Address] = nil
		}
	}
	return q
}

func (t *Table) knownRoutes() *keyspace.Map[*wire.Route] {
	t.mu.RLock()
	defer t.mu.RUnlock()
	known := &keyspace.Map[*wire.Route]{}
	for r, to := range t.routes.Overlapping(keyspace.All) {
		known.Set(r, to.route)
	}
	return known
}
