package controller

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

// How the tableSet finds a table's hidden tables, and shows them as its indexes.

const (
	// ClusterStatus lists up to maxLagging indexes that are at least noticeableLagMs behind.
	maxLagging      = 20
	noticeableLagMs = 1000
)

// ownerOf returns nil unless the table is hidden, and the catalog has the table that it was made for.
func (ts *tableSet) ownerOf(t *table) *table {
	if !t.Table.Hidden() {
		return nil
	}
	return ts.byID[t.Table.IndexOf.Table]
}

// hiddenOf returns those of the hidden tables which a record lists that the catalog has.
func (ts *tableSet) hiddenOf(meta *wire.Table) iter.Seq[*table] {
	return func(yield func(*table) bool) {
		for _, g := range meta.GlobalIndexes {
			if hidden := ts.byID[g.Table]; hidden != nil && !yield(hidden) {
				return
			}
		}
	}
}

// hiddenUnder returns the hidden tables of every table that has had this name.
func (ts *tableSet) hiddenUnder(name string) iter.Seq[*table] {
	return func(yield func(*table) bool) {
		prefix := wire.HiddenName(name, "")
		first, _ := slices.BinarySearch(ts.names, prefix)
		for _, name := range ts.names[first:] {
			if !strings.HasPrefix(name, prefix) || !yield(ts.byName[name]) {
				return
			}
		}
	}
}

// awaitsIndexes reports whether a table whose own partitions have arrived must wait before it opens, or gives up its name.
func (ts *tableSet) awaitsIndexes(t *table) bool {
	for hidden := range ts.hiddenOf(t.Table) {
		if t.Table.Status == wire.Table_DELETING || t.Table.Status == wire.Table_CREATING && hidden.Table.Status == wire.Table_CREATING {
			return true
		}
	}
	return t.Table.Restoring() && t.opening() && !t.Settings.Restoring && t.Table.Status != wire.Table_DELETING && !allReady(t.Table)
}

// describe returns the table with what has been reported of it and of its global indexes.
// It is UPDATING while one of them is being made, changed or deleted, but not for a backfill.
func (ts *tableSet) describe(t *table) *wire.Table {
	d := t.describe()
	for _, g := range d.GlobalIndexes {
		h := &wire.Table{Status: wire.Table_CREATING}
		if hidden := ts.byID[g.Table]; hidden != nil {
			h = hidden.describe()
		}
		g.State = &wire.IndexState{
			Status: h.Status, ReadBudget: h.ReadBudget, WriteBudget: h.WriteBudget,
			Bytes: h.Bytes, Items: h.Items, Partitions: h.Partitions, Load: h.Load, Lag: t.lagOf(g),
		}
		switch {
		case d.Status == wire.Table_DELETING || g.Stage == wire.GlobalIndex_DROPPING:
			g.State.Status = wire.Table_DELETING
		case d.Status == wire.Table_CREATING || g.Stage != wire.GlobalIndex_READY || h.Status == wire.Table_DELETING: // the last will be built again
			g.State.Status = wire.Table_CREATING
		}
		if d.Status == wire.Table_ACTIVE && (!g.Fed() || h.Status == wire.Table_UPDATING) {
			d.Status = wire.Table_UPDATING
		}
	}
	return d
}

func (t *table) lagOf(g *wire.GlobalIndex) *wire.IndexLag {
	lag := &wire.IndexLag{Name: wire.HiddenName(t.Table.Name, g.Definition.Name)}
	for p := range t.all() {
		lag.Add(g, p.span, p.feeds)
	}
	return lag
}

// lagging returns the indexes that are furthest behind, and then those that are being backfilled.
func (ts *tableSet) lagging() (lags []*wire.IndexLag) {
	for _, t := range ts.byID {
		for _, g := range t.Table.GlobalIndexes {
			if lag := t.lagOf(g); lag.BehindMs >= noticeableLagMs || lag.Unfilled > 0 {
				lags = append(lags, lag)
			}
		}
	}
	slices.SortFunc(lags, func(a, b *wire.IndexLag) int {
		return cmp.Or(cmp.Compare(b.BehindMs, a.BehindMs), cmp.Compare(a.Name, b.Name))
	})
	return lags[:min(len(lags), maxLagging)]
}

// routes returns a table's own, or those of one of its global indexes. That is found by the table's record, and never by its name alone.
func (ts *tableSet) routes(owner *table, index string) *wire.TableRoutes {
	g := owner.Table.GlobalIndex(index)
	switch hidden := ts.byID[g.GetTable()]; {
	case index == "":
		return owner.routes()
	case g.GetStage() != wire.GlobalIndex_READY && !owner.current():
		return &wire.TableRoutes{Unsure: status.Convert(owner.checkCurrent()).Message()}
	case !g.Fed():
		return &wire.TableRoutes{}
	case hidden == nil || !hidden.takesRequests():
		return &wire.TableRoutes{Unsure: notFoundYet(g)}
	default:
		routes := hidden.routes()
		routes.Table.IndexOf.Backfilling = g.Stage != wire.GlobalIndex_READY
		return routes
	}
}

func notFoundYet(g *wire.GlobalIndex) string {
	return "the catalog had missed the index " + g.Definition.Name + ", and control has yet to find its partitions on the nodes"
}

func errNoIndex(table, name string) error {
	return status.Errorf(codes.NotFound, "Requested resource not found: Index %s for table %s", name, table)
}
