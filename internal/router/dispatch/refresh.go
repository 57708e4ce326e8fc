package dispatch

import (
	"context"
	"errors"
	"time"

	"heatsink/internal/data/keyspace"
)

const (
	// catalogTimeout is how long control is waited for before nodes are asked instead.
	catalogTimeout = time.Second
	// maxStrangers is how many nodes with no known tie to a table are asked about it at once.
	maxStrangers = 32
)

// ErrNoTable says that the table has been deleted.
var ErrNoTable = errors.New("the table has been deleted")

// refresh fetches the table's routes, from control or else from nodes.
func (t *Table) refresh(ctx context.Context) {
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
	now := t.enter()
	for address := range t.router.Nodes {
		if len(q) < maxStrangers {
			q[address] = nil
		}
	}
	t.leave(now)
	for _, route := range t.knownRoutes().Overlapping(keyspace.All) {
		for _, m := range route.Desc.Members {
			q[m.Address] = nil
		}
	}
	return q
}
