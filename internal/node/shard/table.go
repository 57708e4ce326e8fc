package shard

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/heatmap"
	"heatsink/internal/node/feed"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// The records that a node keeps of a whole table. Older stores may also have one of kind 'o', which means nothing now.
const (
	kindDirectory       = 'd'
	kindIngestion       = 'i' // one for each range, whose first hash comes before this
	kindRangeTombstones = 'r'
	kindSplits          = 's'
	kindVacated         = 'v'
	kindDropped         = 'x' // for good, so that no late message brings a deleted table back. Its value is its number in the shard's order of drops, and one more byte if its outcomes are lost
)

func tableKey(table uint64, kind byte) []byte { return append(store.Tables.Key(table), kind) }

// A table is what a node holds of one.
type table struct {
	id     uint64
	groups map[uint64]*group // by partition
	// Groups that have data, by the range that they have applied. These never overlap,
	// which is what lets them share the table's keys on the disk.
	ranges    keyspace.Map[*group]
	ingesting []*Ingestion // into ranges that no group holds
	directory *wire.Directory
	admission *admission.Table
	recorder  *heatmap.Recorder // nil unless an operator is looking
	feeder    *feed.Feeder      // nil unless the table has had a global index
	traffic   traffic
	shared    SharedStats

	slowClockSeen time.Duration // when a write last said wire.Request.SlowClocks, or zero

	watched    bool // it is in the collector's queue
	tombstones int  // as of its last turn there
}

// A tableSet finds a shard's tables and their groups, and keeps what is stored of a table as a whole.
type tableSet struct {
	host *host
	gate *admission.Gate
	byID map[uint64]*table

	lastDropped, drops uint64 // a table, or zero, and its record's number
}

// open returns the table, and starts a record of it if there is none.
func (ts *tableSet) open(id uint64) *table {
	t := ts.byID[id]
	if t == nil {
		t = &table{id: id, groups: map[uint64]*group{}, admission: ts.gate.Table(id)}
		ts.byID[id] = t
	}
	return t
}

// group returns the table's group for a partition, or nil.
func (ts *tableSet) group(table, partition uint64) *group {
	if t := ts.byID[table]; t != nil {
		return t.groups[partition]
	}
	return nil
}

// holder returns the group that has the hash's data, or nil.
func (ts *tableSet) holder(table, hash uint64) *group {
	if t := ts.byID[table]; t != nil {
		g, _ := t.ranges.Get(hash)
		return g
	}
	return nil
}

// groups yields every group, always in the same order, so that a simulation replays exactly.
func (ts *tableSet) groups(yield func(*group) bool) {
	for _, id := range slices.Sorted(maps.Keys(ts.byID)) {
		for _, g := range ts.byID[id].sorted() {
			if !yield(g) {
				return
			}
		}
	}
}

func (t *table) sorted() []*group { return slices.SortedFunc(maps.Values(t.groups), compareGroups) }

func compareGroups(a, b *group) int { return cmp.Compare(a.name.Partition, b.name.Partition) }

// othersIn returns the groups of other partitions that hold any of the range.
func (t *table) othersIn(desc *wire.Descriptor) (others []*group) {
	for _, g := range t.ranges.Overlapping(desc.Range()) {
		if g.name.Partition != desc.Id {
			others = append(others, g)
		}
	}
	return others
}

func (ts *tableSet) dropped(table uint64) bool {
	if ts.byID[table] != nil {
		return false
	}
	_, dropped := ts.host.Reader().Get(tableKey(table, kindDropped))
	return dropped
}

// outcomesLost reports whether a dropped table may have decided transactions that are unfinished in others.
func (ts *tableSet) outcomesLost(table uint64) bool {
	value, _ := ts.host.Reader().Get(tableKey(table, kindDropped))
	_, n := binary.Uvarint(value)
	return len(value) > n
}

func (ts *tableSet) loadRecords(mine func(table uint64) bool) {
	ts.host.Reader().Scan(store.Under(store.Tables.Key()), false, func(key, value []byte) bool {
		switch id, kind := binary.BigEndian.Uint64(key[1:]), key[len(key)-1]; {
		case !mine(id):
		case kind == kindDropped:
			if number, _ := binary.Uvarint(value); number > ts.drops { // release 0.2 numbered none
				ts.lastDropped, ts.drops = id, number
			}
		case kind == kindDirectory:
			t := ts.open(id)
			t.directory = new(wire.Directory)
			must(level.Unmarshal(value, t.directory))
			t.admission.SetDirectory(t.directory)
		}
		return true
	})
}

func (ts *tableSet) setDirectory(table uint64, d *wire.Directory) {
	if d == nil || ts.dropped(table) {
		return
	}
	if t := ts.open(table); t.directory == nil || d.Version > t.directory.Version {
		value, err := d.MarshalVT()
		must(err)
		ts.host.Batch().Set(tableKey(table, kindDirectory), value)
		t.directory = d
		t.admission.SetDirectory(d)
	}
}

func (ts *tableSet) drop(now time.Duration, id uint64, outcomesLost bool) {
	batch := ts.host.Batch()
	ts.lastDropped, ts.drops = id, ts.drops+1
	if ts.dropped(id) { // a later order may be from a catalog that has forgotten how the table ended
		outcomesLost = ts.outcomesLost(id)
	}
	record := binary.AppendUvarint(nil, ts.drops)
	if outcomesLost {
		record = append(record, 1)
	}
	batch.Set(tableKey(id, kindDropped), record)
	t := ts.byID[id]
	if t == nil {
		return
	}
	delete(ts.byID, id)
	for _, g := range t.sorted() {
		g.retire()
	}
	ts.gate.Drop(now, id)
	batch.Delete(tableKey(id, kindDirectory))
	batch.Delete(tableKey(id, kindSplits))
	batch.Delete(tableKey(id, kindVacated))
	batch.Delete(tableKey(id, kindRangeTombstones))
	for _, span := range store.TableSpans(id) {
		batch.DeleteSpan(span)
		ts.host.reclaim = append(ts.host.reclaim, span)
	}
}

// must is for failures that only a bug or a damaged disk can cause.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
