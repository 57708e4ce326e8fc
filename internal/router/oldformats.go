package router

import (
	"context"
	"slices"

	"heatsink/internal/rpc/wire"
)

// loadPages is loadMaps for release 0.4's control, which gives maps only by name. It begins with the busiest.
func (ts *tables) loadPages(ctx context.Context, progressed func()) error {
	_, err := ts.loadPage(ctx, &wire.ListTablesRequest{Busiest: true}, progressed)
	for request := new(wire.ListTablesRequest); err == nil && request != nil; {
		request, err = ts.loadPage(ctx, request, progressed)
	}
	return err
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
