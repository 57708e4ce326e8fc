package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"heatsink/internal/data/index"
	"heatsink/internal/data/item"
	"heatsink/internal/lab/history"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// The promises of global indexes.
const (
	IndexesShowStates history.Promise = "a global index shows only states that an item had"
	IndexesGoForward  history.Promise = "a global index has one entry for an item, and never goes back"
	IndexesAreFilled  history.Promise = "a global index that is ready has the items that are older than it"
	IndexesCatchUp    history.Promise = "once writes stop, a global index equals its table"
	RefusedIsUnstored history.Promise = "a write that is refused is not stored"
)

// An indexWatch checks a table's global indexes at every write to any disk. Only what is committed gets
// written there, so the first replica to write each thing gives the true order of events.
type indexWatch struct {
	w       *world
	table   *table
	states  map[string][]state // by item, oldest first
	serials map[int64]bool     // true if the write was stored, and false if it was refused
	indexes map[uint64]*watchedIndex
	arrived func(it item.Item, lag time.Duration) // may be nil
}

// A state is an item as one write left it.
type state struct {
	item    item.Item
	at      time.Duration
	deleted bool
}

type watchedIndex struct {
	index.Index
	added time.Duration
	ready bool
	// latest has each item's entry as the foremost replica has it.
	latest map[string]shownEntry
	// shown has the same for each run of each node, and each key of the index.
	shown map[shownAt]shownEntry
}

type shownAt struct {
	by        *process
	key, item string
}

type shownEntry struct {
	state   int // the place of the first that has this entry, from 1
	key     string
	removed bool
}

func newIndexWatch(w *world, t *table) *indexWatch {
	return &indexWatch{w: w, table: t, states: map[string][]state{}, serials: map[int64]bool{}, indexes: map[uint64]*watchedIndex{}}
}

func (iw *indexWatch) add(x *wire.GlobalIndex) {
	iw.indexes[x.Table] = &watchedIndex{
		Index: x.Definition.On(wire.SchemaOf(iw.table.spec)), added: iw.w.now, latest: map[string]shownEntry{}, shown: map[shownAt]shownEntry{},
	}
}

// A watchedDisk tells the world's indexWatch, if it has one, of the items that a process writes.
type watchedDisk struct {
	store.Engine
	p *process
}

func (d watchedDisk) NewBatch() store.Batch {
	b := d.p.w.histories.around(d.Engine.NewBatch())
	if d.p.w.guilds == nil {
		return b
	}
	return watchedBatch{b, d.p}
}

type watchedBatch struct {
	store.Batch
	p *process
}

func (b watchedBatch) Set(key, value []byte) {
	b.p.w.guilds.watch.wrote(b.p, key, value)
	b.Batch.Set(key, value)
}

func (b watchedBatch) Delete(key []byte) {
	old, _ := b.Get(key)
	b.p.w.guilds.watch.deleting(key, old)
	b.p.w.guilds.watch.wrote(b.p, key, nil)
	b.Batch.Delete(key)
}

// beforeKey is the length of the family, table and hash in an item's place on disk.
const beforeKey = 1 + 8 + 8

// wrote takes no row for a deletion.
func (iw *indexWatch) wrote(p *process, place, row []byte) {
	if store.Family(place[0]) != store.Items {
		return
	}
	table, key, it := binary.BigEndian.Uint64(place[1:]), place[beforeKey:], itemIn(row)
	if x := iw.indexes[table]; x != nil {
		iw.wroteEntry(p, x, key, it)
	} else if table == iw.table.id {
		iw.wroteItem(string(key), it)
	}
}

func (iw *indexWatch) wroteItem(key string, it item.Item) {
	if len(it) == 0 {
		return
	}
	serial, _ := it.Get("serial").Whole()
	switch stored, known := iw.serials[serial]; {
	case !known:
		iw.states[key], iw.serials[serial] = append(iw.states[key], state{item: bytes.Clone(it), at: iw.w.now}), true
	case !stored:
		iw.w.breach(RefusedIsUnstored, "write %d was refused, and then stored", serial)
	}
}

// deleting takes the row that a replica is about to delete. If that replica is behind, it is not the item's last.
func (iw *indexWatch) deleting(place, row []byte) {
	if !bytes.HasPrefix(place, store.Items.Key(iw.table.id)) {
		return
	}
	states := iw.states[string(place[beforeKey:])]
	if last := &states[len(states)-1]; bytes.Equal(last.item, itemIn(row)) {
		last.deleted = true
	}
}

func (iw *indexWatch) refused(serial int64) {
	if iw.serials[serial] {
		iw.w.breach(RefusedIsUnstored, "write %d was stored, and then refused", serial)
	} else {
		iw.serials[serial] = false
	}
}

func (iw *indexWatch) wroteEntry(p *process, x *watchedIndex, entryKey item.Key, entry item.Item) {
	key, _, itemKey := index.Cut(entryKey)
	at := shownAt{p, string(key), string(itemKey)}
	w, name, here, latest := iw.w, item.Key(itemKey).Name(), x.shown[at], x.latest[at.item]
	if len(entry) == 0 {
		// A run that hasn't written the entry itself can't say which it removes.
		if latest.key == string(entryKey) {
			latest.removed = true
		}
		here.removed = true
		x.shown[at], x.latest[at.item] = here, latest
		return
	}
	states := iw.states[at.item]
	now := shownEntry{key: string(entryKey)}
	now.state = 1 + slices.IndexFunc(states, func(s state) bool {
		return bytes.Equal(x.Project(s.item), entry) && bytes.Equal(x.EntryKey(itemKey, s.item), entryKey)
	})
	switch x.shown[at] = now; {
	case now.state == 0:
		w.breach(IndexesShowStates, "%s has %.200s in %s", p.self.Address, entry, x.Name)
	case now.state < here.state, now.state == here.state && here.removed:
		w.breach(IndexesGoForward, "%s goes from state %d of %s in %s (removed: %v) to state %d", p.self.Address, here.state, name, x.Name, here.removed, now.state)
	case now.state > latest.state:
		if latest.state > 0 && !latest.removed && latest.key != now.key {
			w.breach(IndexesGoForward, "%s has states %d and %d of %s at once", x.Name, latest.state, now.state, name)
		}
		x.latest[at.item] = now
		w.counts["global entries checked"]++
		if s := states[now.state-1]; iw.arrived != nil {
			iw.arrived(s.item, w.now-s.at)
		}
	}
}

// ready takes control's word that an index can be read.
func (iw *indexWatch) ready(id uint64) {
	x := iw.indexes[id]
	if x.ready {
		return
	}
	x.ready = true
	for _, key := range slices.Sorted(maps.Keys(iw.states)) {
		last := iw.states[key][len(iw.states[key])-1]
		if last.deleted || last.at >= x.added || x.EntryKey(item.Key(key), last.item) == nil {
			continue
		}
		if iw.w.counts["entries backfilled"]++; x.latest[key].state == 0 {
			iw.w.breach(IndexesAreFilled, "%s is ready without %s", x.Name, item.Key(key).Name())
		}
	}
}

// scan visits what a partition's leader has of a family, and returns how many that is. Visit may be nil.
func (iw *indexWatch) scan(family store.Family, status *wire.PartitionStatus, visit func(key string, it item.Item)) (n int64) {
	desc := status.Route.Desc
	disk := iw.w.machine(desc.Member(status.Route.Leader).Address).disk
	disk.Scan(store.Hashes(family.Key(desc.Table), desc.Range()), false, func(place, row []byte) bool {
		if n++; visit != nil {
			visit(string(place[beforeKey:]), bytes.Clone(itemIn(row)))
		}
		return true
	})
	return n
}

// differences returns "" if the indexes are all ready, hold just what the table's items call for and have counted that, and no change is left to deliver.
func (iw *indexWatch) differences(indexes []*wire.GlobalIndex) string {
	if why := iw.w.unwell(); why != "" {
		return why
	}
	items := map[string]item.Item{}
	for _, status := range iw.w.leaders(iw.table) {
		iw.scan(store.Items, status, func(key string, it item.Item) { items[key] = it })
		if n := iw.scan(store.Changes, status, nil); n > 0 {
			return fmt.Sprintf("%s still has %d records of changes: %v", describe(status.Route.Desc), n, status.Feeds)
		}
	}
	for _, x := range indexes {
		if x.Stage != wire.GlobalIndex_READY {
			return fmt.Sprintf("%s is still %v", x.Definition.Name, x.Stage)
		}
		if why := iw.compare(x.Table, items); why != "" {
			return x.Definition.Name + " " + why
		}
	}
	return ""
}

func (iw *indexWatch) compare(id uint64, items map[string]item.Item) string {
	x, want, have := iw.indexes[id], map[string]string{}, map[string]string{}
	for key, it := range items {
		if entryKey := x.EntryKey(item.Key(key), it); entryKey != nil {
			want[string(entryKey)] = string(x.Project(it))
		}
	}
	for _, status := range iw.w.leaders(&table{id: id}) {
		var size int64
		n := iw.scan(store.Items, status, func(key string, it item.Item) { have[key], size = string(it), size+int64(it.Size()) })
		if locators := iw.scan(store.Locators, status, nil); locators != n || status.Items != n || status.Bytes != size {
			return fmt.Sprintf("has %d entries of %d bytes in %s, with %d locators, and counts %d of %d", n, size, describe(status.Route.Desc), locators, status.Items, status.Bytes)
		}
	}
	if !maps.Equal(want, have) {
		return fmt.Sprintf("has %d entries, and the table calls for %d others", len(have), len(want))
	}
	return ""
}
