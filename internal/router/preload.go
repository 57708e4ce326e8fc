package router

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// preloadTimeout bounds how long a router stays unready for the sake of its maps. That is time for one to load some
// 50,000. If hundreds start together, the cluster has no routers meanwhile, and is better off with cold ones.
const preloadTimeout = 5 * time.Second

var errPreloading = errors.New("loading the tables' maps")

// readyForTraffic is what the load balancer is told. The router serves whatever comes from the moment that it has the access keys.
func (b *backend) readyForTraffic() error {
	if err := b.keys.ready(); err != nil || b.preloaded.Load() {
		return err
	}
	return errPreloading
}

// preload fetches the tables before the load balancer sends requests for thousands of them at once, the busiest first.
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
	ctx, cancel := context.WithTimeout(ctx, preloadTimeout)
	defer cancel()
	_, err := b.loadPage(ctx, &wire.ListTablesRequest{Busiest: true})
	for request := new(wire.ListTablesRequest); err == nil && request != nil; {
		request, err = b.loadPage(ctx, request)
	}
	if err != nil {
		slog.Info("some tables will be loaded only when they are first used", "err", err)
	}
}

// loadPage loads the tables of one page, and returns the request for the next, if there is one.
func (ts *tables) loadPage(ctx context.Context, request *wire.ListTablesRequest) (next *wire.ListTablesRequest, _ error) {
	page, err := ts.control.ListTables(ctx, request)
	if err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(page.Tables, maxBatch) {
		var names []string
		for _, t := range batch {
			names = append(names, t.Name)
		}
		if ts.loadAll(ctx, names); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	if page.More && len(page.Tables) > 0 {
		next = &wire.ListTablesRequest{After: page.Tables[len(page.Tables)-1].Name}
	}
	return next, nil
}
