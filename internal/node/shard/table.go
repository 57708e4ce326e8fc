package shard

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/heatmap"
	"heatsink/internal/node/replica"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// The records that a node keeps of a whole table.
const (
	kindDirectory = 'd'
	kindSplits    = 's'
	kindDropped   = 'x' // for good, so that no late message brings a deleted table back
)

func tableKey(table uint64, kind byte) []byte { return append(store.Tables.Key(table), kind) }

// A table is what a node holds of one.
type table struct {
	id     uint64
	groups map[uint64]*group // by partition
	// Groups that have data, by the range that they have applied. These never overlap,
	// which is what lets them share the table's keys on the disk.
	ranges    keyspace.Map[*group]
	directory *wire.Directory
	admission *admission.Table
	recorder  *heatmap.Recorder // nil unless an operator is looking
	use       use
}

// table returns the table, and starts a record of it if there is none.
func (s *Shard) table(id uint64) *table {
	t := s.tables[id]
	if t == nil {
		t = &table{id: id, groups: map[uint64]*group{}, admission: s.gate.Table(id)}
		s.tables[id] = t
	}
	return t
}

// group returns the table's group for a partition, or nil.
func (s *Shard) group(table, partition uint64) *group {
	if t := s.tables[table]; t != nil {
		return t.groups[partition]
	}
	return nil
}

// holder returns the group that has the hash's data, or nil.
func (s *Shard) holder(table, hash uint64) *group {
	if t := s.tables[table]; t != nil {
		g, _ := t.ranges.Get(hash)
		return g
	}
	return nil
}

// groups yields every group, always in the same order, so that a simulation replays exactly.
func (s *Shard) groups(yield func(*group) bool) {
	for _, id := range slices.Sorted(maps.Keys(s.tables)) {
		for _, g := range s.tables[id].sorted() {
			if !yield(g) {
				return
			}
		}
	}
}

func (t *table) sorted() []*group { return slices.SortedFunc(maps.Values(t.groups), compareGroups) }

func compareGroups(a, b *group) int { return cmp.Compare(a.name.Partition, b.name.Partition) }

// overlaps reports whether any of the range is held by another partition than this one.
func (t *table) overlaps(desc *wire.Descriptor) bool {
	for _, g := range t.ranges.Overlapping(desc.Range()) {
		if g.name.Partition != desc.Id {
			return true
		}
	}
	return false
}

func (s *Shard) dropped(table uint64) bool {
	if s.tables[table] != nil {
		return false
	}
	_, dropped := s.host.Reader().Get(tableKey(table, kindDropped))
	return dropped
}

func (s *Shard) loadDirectories(mine func(table uint64) bool) {
	s.cfg.Engine.Scan(store.Under(store.Tables.Key()), false, func(key, value []byte) bool {
		if id := binary.BigEndian.Uint64(key[1:]); key[len(key)-1] == kindDirectory && mine(id) {
			t := s.table(id)
			t.directory = new(wire.Directory)
			must(t.directory.UnmarshalVT(value))
			t.admission.SetDirectory(t.directory)
		}
		return true
	})
}

func (s *Shard) setDirectory(table uint64, d *wire.Directory) {
	if d == nil || s.dropped(table) {
		return
	}
	if t := s.table(table); t.directory == nil || d.Version > t.directory.Version {
		value, err := d.MarshalVT()
		must(err)
		s.host.Batch().Set(tableKey(table, kindDirectory), value)
		t.directory = d
		t.admission.SetDirectory(d)
	}
}

func (s *Shard) dropTable(id uint64) {
	batch := s.host.Batch()
	batch.Set(tableKey(id, kindDropped), nil)
	t := s.tables[id]
	if t == nil {
		return
	}
	delete(s.tables, id)
	for _, g := range t.sorted() {
		g.retire()
	}
	s.gate.Drop(s.now, id)
	batch.Delete(tableKey(id, kindDirectory))
	batch.Delete(tableKey(id, kindSplits))
	for _, span := range store.TableSpans(id) {
		batch.DeleteSpan(span)
		s.host.reclaim = append(s.host.reclaim, span)
	}
}

// create starts this store's replica of a new partition, unless that replica's time here has
// already come, or gone. Parent is the group that split, if one did.
func (s *Shard) create(state *wire.PartitionState, parent *replica.Replica) *group {
	me := state.Desc.MemberOn(s.cfg.Self.Store)
	if me == nil {
		return nil
	}
	name := replica.Name{Table: state.Desc.Table, Partition: state.Desc.Id, Replica: me.Replica}
	if replica.FindTombstone(s.host.Reader(), name) != nil {
		return nil
	}
	var uninitialized *replica.Replica
	if g := s.group(name.Table, name.Partition); g != nil {
		if g.name != name || g.replica.State() != nil {
			return nil
		}
		uninitialized = g.replica
		defer g.retire() // after its successor watches the same peers
	}
	g := s.add(name, func(g *group) *replica.Replica { return replica.Create(s.now, s.host, g, state, uninitialized, parent) })
	s.deliverEarlyMail(g)
	return g
}

// must is for failures that only a bug or a damaged disk can cause.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
