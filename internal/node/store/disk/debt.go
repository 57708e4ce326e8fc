package disk

import (
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"heatsink/internal/sys/wait"
)

// Once maxTopLayers flushes wait for a compaction, Pebble stalls every write, votes and deletions of tables too. Long before that
// the store calls itself full, and then spent, so that its node is given less and less to write, and what it can't take is refused.
const (
	layersFull, layersSpent = maxTopLayers / 2, maxTopLayers * 3 / 4
	// It stays full until compactions have come down to this, so that leaders don't come and go.
	layersRecovered = maxTopLayers * 3 / 8
)

// debt is how far compactions are behind. It has a goroutine of its own, since Pebble's metrics can wait for a write that has no room.
type debt struct {
	layers      atomic.Int32
	full, spent atomic.Bool
	changed     chan struct{} // a flush, a compaction or an ingestion has ended
}

// watch tells the room whenever full or spent has changed, and what compactions need of it.
func (d *debt) watch(ctx context.Context, db *pebble.DB, r *room) {
	for {
		m := db.Metrics()
		r.keepForCompactions(m)
		layers, limit := m.Levels[0].Sublevels, int32(layersFull)
		if d.full.Load() {
			limit = layersRecovered
		}
		d.layers.Store(layers)
		full, spent := layers >= limit, layers >= layersSpent
		wasFull, wasSpent := d.full.Swap(full), d.spent.Swap(spent)
		if full != wasFull || spent != wasSpent {
			slog.Warn("the disk counts as full while compactions are far behind", "behind", full, "flushes_waiting", layers)
			wait.Wake(r.changed)
		}
		select {
		case <-ctx.Done():
			return
		case <-d.changed:
		}
	}
}
