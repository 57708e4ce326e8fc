package router

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	// preloadTimeout is how long a router stays unready without getting any map. It outlasts loadTimeout.
	preloadTimeout = 5 * time.Second
	// maxPreload bounds the wait even while maps keep coming. That is time for some 40 routers to load 30,000 each.
	// If hundreds start together, the cluster has no routers meanwhile, and is better off with cold ones.
	maxPreload = 30 * time.Second
)

var errPreloading = errors.New("loading the tables' maps")

// readyForTraffic is what the load balancer is told. The router serves whatever comes from the moment that it has the access keys.
func (b *backend) readyForTraffic() error {
	if err := b.keys.ready(); err != nil || b.preloaded.Load() {
		return err
	}
	return errPreloading
}

// preload fetches the tables before the load balancer sends requests for thousands of them at once, the busiest first.
// It goes on while maps keep coming, so a rolling restart that waits for each router goes at control's pace.
// It gives up on any trouble, since a table that it has missed is fetched when it is first used.
func (b *backend) preload(ctx context.Context) {
	defer b.preloaded.Store(true)
	// Control announces changes only from the router's first news on, which comes with the keys.
	for ring := b.current.Load(); ring.ready() != nil; ring = b.current.Load() {
		select {
		case <-ring.replaced:
		case <-ctx.Done():
			return
		}
	}
	ctx, cancel := context.WithTimeout(ctx, maxPreload)
	defer cancel()
	stalled := time.AfterFunc(preloadTimeout, cancel)
	defer stalled.Stop()
	progressed := func() { stalled.Reset(preloadTimeout) }
	_, err := b.loadPage(ctx, &wire.ListTablesRequest{Busiest: true}, progressed)
	for request := new(wire.ListTablesRequest); err == nil && request != nil; {
		request, err = b.loadPage(ctx, request, progressed)
	}
	if err != nil {
		slog.Info("some tables will be loaded only when they are first used", "err", err)
	}
}

// loadPage loads the tables of one page, and returns the request for the next, if there is one.
// It calls progressed after each batch during which a new map came.
func (ts *tables) loadPage(ctx context.Context, request *wire.ListTablesRequest, progressed func()) (next *wire.ListTablesRequest, _ error) {
	page, err := ts.control.ListTables(ctx, request)
	if err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(page.Tables, maxBatch) {
		var names []string
		for _, t := range batch {
			names = append(names, t.Name)
		}
		had := ts.count()
		if ts.loadAll(ctx, names); ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if ts.count() > had {
			progressed()
		}
	}
	if page.More && len(page.Tables) > 0 {
		next = &wire.ListTablesRequest{After: page.Tables[len(page.Tables)-1].Name}
	}
	return next, nil
}

func (ts *tables) count() int {
	ts.mu.RLock()
	defer ts.mu.RUnlock()
	return len(ts.known)
}
