package router

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/client"
	"heatsink/internal/rpc/wire"
)

const (
	// preloadTimeout is how long a router stays unready without getting any map. It outlasts loadTimeout.
	preloadTimeout = 5 * time.Second
	// maxPreload bounds the wait even while maps keep coming. A cluster is better off with cold routers than with none.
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

// preload fetches the tables before the load balancer sends requests for thousands of them at once.
// It goes on while maps keep coming. It gives up on any trouble, since a table that it has missed is fetched when it is first used.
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
	err := b.loadMaps(ctx, progressed)
	if status.Code(err) == codes.Unimplemented {
		err = b.loadPages(ctx, progressed)
	}
	if err != nil {
		slog.Info("some tables will be loaded only when they are first used", "err", err)
	}
}

// news is what a router has heard since it asked for every table's map. A map that is on its way may be older.
type news struct {
	changed   map[string]bool
	lostTrack bool
}

// note needs the tables' lock, and does nothing if no maps are on their way.
func (n *news) note(name string) {
	if n != nil {
		n.changed[name] = true
	}
}

// noteNews must come before the changes are acted on. Then each either keeps a map from being added, or finds it there.
func (ts *tables) noteNews(changes *wire.Changes) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.news != nil {
		ts.news.lostTrack = ts.news.lostTrack || changes.LostTrack
	}
	for _, change := range changes.Tables {
		ts.news.note(change.Name)
	}
}

func (ts *tables) setNews(n *news) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.news = n
}

// loadMaps loads every table. It asks by name for those that change meanwhile.
func (ts *tables) loadMaps(ctx context.Context, progressed func()) error {
	ts.setNews(&news{changed: map[string]bool{}})
	defer ts.setNews(nil)
	var changed []string
	var indexed []*table
	err := client.LoadMaps(ctx, ts.control, func(part *wire.MapsPart) error {
		progressed()
		list, err := client.Unpack(part)
		for _, found := range list.GetTables() {
			if t, outdated := ts.addUnlessNewer(found); outdated {
				changed = append(changed, found.Table.Name)
			} else if t != nil && len(t.meta.GlobalIndexes) > 0 {
				indexed = append(indexed, t)
			}
		}
		return err
	})
	for _, t := range indexed { // their indexes have come too, unless those have just changed
		if err != nil || !ts.loadIndexes(ctx, t.latest.Load()) {
			t.doubted.Store(true)
		}
	}
	for names := range slices.Chunk(changed, maxBatch) {
		ts.loadAll(ctx, names)
	}
	return err
}

// addUnlessNewer returns nil if the table has been asked for by name, or must be.
func (ts *tables) addUnlessNewer(found *wire.TableRoutes) (_ *table, outdated bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	switch name := found.Table.Name; {
	case ts.known[name] != nil || ts.loads[name] != nil:
		return nil, false
	case ts.news.changed[name]:
		return nil, true
	}
	return ts.add(found, ts.news.lostTrack), false
}
