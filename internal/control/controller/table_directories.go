package controller

import (
	"maps"
	"slices"
	"time"

	"heatsink/internal/control/placement"
	"heatsink/internal/rpc/wire"
)

// maxRollback is more versions of a directory than a catalog can have lost. Without a bound,
// one false report could use up all the versions that there are, and nodes take only higher ones.
const maxRollback = 1 << 24

// directories keeps each table's directory true, and in the hands of the nodes that it lists.
type directories struct {
	stale map[*table]struct{} // their members may have changed since their directories were made

	tables    *tableSet
	nodes     *nodeSet
	placement *placement.Cluster
	regrouped bool // nodes have changed cells, or this controller is new
}

func (ds *directories) invalidate(t *table) { ds.stale[t] = struct{}{} }

// invalidateWide is for a change in the cells.
func (ds *directories) invalidateWide() {
	for _, t := range ds.tables.byID {
		if ds.placement.Pools(t.Directory.GetHosts()) != nil {
			ds.invalidate(t)
		}
	}
}

// flush refreshes every directory that is stale.
func (ds *directories) flush(now time.Duration) {
	if ds.regrouped {
		ds.regrouped = false
		ds.invalidateWide()
	}
	for _, t := range inOrder(maps.Keys(ds.stale)) { // an index's refresh is also its table's, so the order decides their versions
		ds.refresh(now, t)
	}
	ds.stale = map[*table]struct{}{} // not clear: a map that was once large stays slow to walk
}

// refresh sends the table's hosts a new directory, if its members call for one.
func (ds *directories) refresh(now time.Duration, t *table) {
	if ds.tables.holds(t) && ds.outdated(t) {
		ds.publish(now, t, t.Directory.Version+1)
	}
}

func (ds *directories) outdated(t *table) bool {
	return !ds.build(t, t.Directory.Version).EqualVT(t.Directory)
}

// check compares the version that a node holds with the table's, and mends whichever is behind.
func (ds *directories) check(now time.Duration, address string, t *table, held uint64) {
	switch {
	case held < t.Directory.Version:
		ds.send(now, address, t)
	case held > t.Directory.Version && held-t.Directory.Version < maxRollback: // the catalog was rolled back
		ds.publish(now, t, held+1)
	}
}

// build lists the nodes that hold the table, or are about to, and those that hold its global indexes.
func (ds *directories) build(t *table, version uint64) *wire.Directory {
	d := &wire.Directory{Table: t.Table.Id, Version: version}
	for p := range t.all() {
		for _, m := range p.route.Desc.Members {
			d.Hosts = append(d.Hosts, m.Address)
		}
		if address := ds.placement.Destination(p.id()); address != "" {
			d.Hosts = append(d.Hosts, address)
		}
		if p.span.First == 0 {
			d.PoolHomes = slices.Compact(slices.Sorted(slices.Values(d.Hosts)))
		}
	}
	slices.Sort(d.Hosts)
	d.Hosts = slices.Clone(slices.Compact(d.Hosts))
	for _, hosts := range ds.placement.Pools(d.Hosts) {
		d.Cells = append(d.Cells, &wire.Cell{Hosts: hosts})
	}
	for _, g := range t.Table.GlobalIndexes {
		d.Feeds = append(d.Feeds, &wire.FeedHosts{Index: g.Table, Hosts: ds.hostsOf(t, g)})
	}
	return d
}

// hostsOf returns those of one of the table's global indexes. While the catalog has yet to find that, they stay as they were.
func (ds *directories) hostsOf(t *table, g *wire.GlobalIndex) []string {
	if hidden := ds.tables.byID[g.Table]; hidden != nil {
		return hidden.Directory.Hosts
	}
	for _, feed := range t.Directory.GetFeeds() {
		if feed.Index == g.Table {
			return feed.Hosts
		}
	}
	return nil
}

func (ds *directories) publish(now time.Duration, t *table, version uint64) {
	t.Directory = ds.build(t, version)
	ds.tables.save(t)
	for _, address := range t.Directory.Hosts {
		ds.send(now, address, t)
	}
	if owner := ds.tables.ownerOf(t); owner != nil {
		ds.refresh(now, owner)
	}
}

func (ds *directories) send(now time.Duration, address string, t *table) {
	ds.nodes.tell(now, address, &wire.AdminOp{Table: t.Table.Id, Kind: &wire.AdminOp_SetDirectory{SetDirectory: t.Directory}})
}
