package router

import (
	"context"

	"heatsink/internal/router/dynamo"
	"heatsink/internal/rpc/wire"
)

// A global index's hidden table is cached like any other, once it can be read. It is loaded with its owner, or when
// control announces it, and not on first use. So a router that has used a table serves its indexes with control down.

// KnownIndex implements dynamo.Backend.
func (ts *tables) KnownIndex(hiddenName string) dynamo.Table {
	return ts.lookUp([]byte(hiddenName), true)
}

// Latest implements dynamo.Table.
func (t *table) Latest() *wire.Table { return t.latest.Load() }

// loadIndexes reports whether all the table's indexes that are ready are now known.
func (ts *tables) loadIndexes(ctx context.Context, owner *wire.Table) bool {
	var names []string
	for _, g := range owner.GetGlobalIndexes() {
		name := wire.HiddenName(owner.Name, g.Definition.Name)
		if earlier := ts.KnownIndex(name); earlier != nil && earlier.Meta().Id != g.Table {
			ts.Forget(name, earlier.Meta().Id)
		}
		if g.Stage == wire.GlobalIndex_READY {
			names = append(names, name)
		}
	}
	return ts.loadAll(ctx, names)
}

// loadAll loads tables side by side, and reports whether it has found them all.
func (ts *tables) loadAll(ctx context.Context, names []string) (found bool) {
	var loads []*load
	for _, name := range names {
		if l, _ := ts.join(name); l != nil {
			loads = append(loads, l)
		}
	}
	found = len(loads) == len(names)
	for _, l := range loads {
		select {
		case <-l.done:
			found = found && l.err == nil
		case <-ctx.Done():
			return false
		}
	}
	return found
}
