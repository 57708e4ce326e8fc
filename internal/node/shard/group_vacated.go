package shard

import (
	"slices"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// A replica that has recovered knows of every split from before the node's incarnation. So a partition that begins in its
// range at a later generation was born since, and the disk has forgotten nothing of it. A piece that the replica
// makes inherits that knowledge (replica.Create). One that comes by snapshot finds it here.

// Newborn is part of replica.Siblings.
func (g *group) Newborn(desc *wire.Descriptor) bool {
	precedes := func(old *wire.Descriptor) bool {
		return old.Id != desc.Id && old.Generation < desc.Generation && old.Range().Contains(desc.First)
	}
	if holder, _ := g.table.ranges.Get(desc.First); holder != nil && holder.replica.Recovered() && precedes(holder.applied()) {
		return true
	}
	return slices.ContainsFunc(g.vacated().Ranges, precedes)
}

// vacate keeps what Newborn needs of a replica that has missed a split or a merge, and gives up its range for a later descriptor.
func (g *group) vacate(old, later *wire.Descriptor) {
	if old == nil || !g.replica.Recovered() || later.Id == old.Id && later.Last >= old.Last && len(later.Members) > 0 {
		return
	}
	vacated := g.vacated()
	if covers(vacated.Ranges, old.Range()) { // by earlier generations, which show more
		return
	}
	vacated.Ranges = append(vacated.Ranges, &wire.Descriptor{Id: old.Id, First: old.First, Last: old.Last, Generation: old.Generation})
	value, err := vacated.MarshalVT()
	must(err)
	g.s.host.Batch().Set(tableKey(g.name.Table, kindVacated), value)
}

// vacated returns the table's record, or an empty one if that is of an earlier incarnation.
func (g *group) vacated() *wire.VacatedRanges {
	stored := new(wire.VacatedRanges)
	value, found := g.s.host.Reader().Get(tableKey(g.name.Table, kindVacated))
	must(level.Unmarshal(value, stored))
	if !found || !g.s.host.Remembers(stored.Boot) {
		return &wire.VacatedRanges{Boot: g.s.cfg.Self.Boot}
	}
	return stored
}

// covers reports whether each hash of the range is in one of the descriptors.
func covers(descs []*wire.Descriptor, r keyspace.Range) bool {
	for {
		i := slices.IndexFunc(descs, func(d *wire.Descriptor) bool { return d.Range().Contains(r.First) })
		if i < 0 || descs[i].Last >= r.Last {
			return i >= 0
		}
		r.First = descs[i].Last + 1
	}
}
