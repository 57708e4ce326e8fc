package controller

import (
	"maps"
	"slices"

	"heatsink/internal/rpc/wire"
)

// Usage keeps the index of the ledger of what tables consume (package control/usage), and describes tables for that.
type Usage struct {
	index  *wire.UsageIndex
	tables *tableSet
	out    *outbox
}

// Index returns nil if there is no ledger yet.
func (u *Usage) Index() *wire.UsageIndex { return u.index }

// Save needs level.Usage, and takes over the index.
func (u *Usage) Save(index *wire.UsageIndex) {
	u.index = index
	u.out.put(UsageKey, index)
}

// IDs lists all tables, hidden ones too.
func (u *Usage) IDs() []uint64 { return slices.Collect(maps.Keys(u.tables.byID)) }

// Describe takes as many of the IDs as a part of a census would, and returns the rest.
// A table that has been deleted has no size, and no tags unless it was a global index. It is left out unless deleted is set.
func (u *Usage) Describe(ids []uint64, deleted bool) (tables []*wire.Table, left []uint64) {
	for work := 0; len(ids) > 0 && work < censusPart; ids, work = ids[1:], work+1 {
		if t := u.tables.byID[ids[0]]; t != nil {
			tables, work = append(tables, u.describe(t)), work+t.partitions.Len()
		} else if tombstone := u.tables.tombstones[ids[0]]; tombstone != nil && deleted {
			d := &wire.Table{Id: tombstone.Id, Name: tombstone.Name, Bytes: -1}
			if owner := wire.OwnerOf(d.Name); owner != d.Name {
				d.Tags = u.tagsOf(owner)
			}
			tables = append(tables, d)
		}
	}
	return tables, ids
}

// Named describes a table and its global indexes.
func (u *Usage) Named(name string) (tables []*wire.Table) {
	if t := u.tables.byName[name]; t != nil {
		tables = append(tables, u.describe(t))
		for hidden := range u.tables.hiddenOf(t.Table) {
			tables = append(tables, u.describe(hidden))
		}
	}
	return tables
}

func (u *Usage) tagsOf(name string) map[string]string {
	if t := u.tables.byName[name]; t != nil {
		return t.Table.Tags
	}
	return nil
}

// describe gives a global index its table's tags. The bytes are negative unless every partition has reported, or is too new to have any.
func (u *Usage) describe(t *table) *wire.Table {
	d := &wire.Table{Id: t.Table.Id, Name: t.Table.Name, CreatedMs: t.Table.CreatedMs, Tags: u.tagsOf(wire.OwnerOf(t.Table.Name))}
	for p := range t.all() {
		if d.Bytes += max(0, p.bytes); !p.reported && t.Table.Status != wire.Table_CREATING {
			d.Bytes = -1
			break
		}
	}
	return d
}
