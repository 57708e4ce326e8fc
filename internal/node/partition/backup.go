package partition

import (
	"bytes"
	"errors"
	"iter"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// A Snapshot is a frozen copy of some of a table's items, for another goroutine to read. It also has the records
// of their request IDs: a write's effect must not reach a restored table without what keeps a retry from repeating it.
type Snapshot struct {
	view    store.View
	records [volumes]store.View
	dedup   *wire.Dedup
	hashes  keyspace.Range

	clockUs, latestUs uint64

	undo  store.View // nil if nothing is to be undone
	table uint64
	scope wire.Cut_Scope
}

// ErrCutGone says that a partition has released a cut, or gone on to a later one.
var ErrCutGone = errors.New("the partition is no longer at the backup's cut")

var errDisputed = errors.New(`an item's replicas differed, and a backup can hold only one copy: choose it with "heatsink disputes"`)

// TakeSnapshot freezes what has been committed to the engine. The views are of one moment, since only the caller writes this partition.
// If there is a cut, the partition must have logged it, and have no lock left from before it. The engine must have all up to clockUs.
func TakeSnapshot(engine store.Engine, st *wire.PartitionState, hashes keyspace.Range, cut *wire.Cut, clockUs uint64) (*Snapshot, error) {
	at := wire.Cuts(st.Cuts).In(cut.GetScope())
	if cut != nil && (at.GetNumber() != cut.Number || at.GetStage() == wire.Cut_RELEASED) {
		return nil, ErrCutGone
	}
	if HasDisputes(engine, st, hashes) {
		return nil, errDisputed
	}
	view := func(prefix []byte) store.View { return engine.View([]store.Span{store.Hashes(prefix, hashes)}) }
	s := &Snapshot{view: view(store.Items.Key(st.Desc.Table)), dedup: st.Dedup.CloneVT(), hashes: hashes, clockUs: clockUs, latestUs: st.TimestampUs, table: st.Desc.Table}
	for volume := range uint32(volumes) {
		s.records[volume] = view(volumePrefix(st.Desc.Table, volume))
	}
	if cut != nil && at.IsKept() {
		s.undo, s.scope = view(undoPrefix(s.table, cut.Scope)), cut.Scope
	}
	return s, nil
}

// Hashes returns those whose items it holds.
func (s *Snapshot) Hashes() keyspace.Range { return s.hashes }

// Clocks returns a timestamp up to which it has every change, and one after which it has none.
func (s *Snapshot) Clocks() (clockUs, latestUs uint64) { return s.clockUs, s.latestUs }

// Each visits the items in order, with their sizes, until visit returns false.
func (s *Snapshot) Each(visit func(e item.Entry, size int) bool) {
	give := func(at place, value []byte) bool {
		r := decodeRow(value)
		return !r.exists() || visit(item.Entry{Hash: at.hash(), Key: at.key(), Item: r.item}, r.size)
	}
	nextOld, stop := iter.Pull2(s.oldRows)
	defer stop()
	oldAt, old, more := nextOld()
	for at, value := range s.view.Each {
		replaced := false
		for ; more && bytes.Compare(oldAt, at) <= 0; oldAt, old, more = nextOld() {
			replaced = bytes.Equal(oldAt, at)
			if !give(oldAt, old) {
				return
			}
		}
		if !replaced && !give(at, value) {
			return
		}
	}
	for more && give(oldAt, old) {
		oldAt, old, more = nextOld()
	}
}

// oldRows yields, in order, the items that have changed since the cut, as they were.
func (s *Snapshot) oldRows(yield func(place, []byte) bool) {
	if s.undo != nil {
		s.undo.Each(func(at, value []byte) bool {
			hash, kind, key := splitUndoPlace(at)
			return kind != kindOldRow || yield(placeOf(s.table, hash, key), value)
		})
	}
}

// undoes reports whether the write of a record has come since the cut.
func (s *Snapshot) undoes(hash uint64, name []byte) (undone bool) {
	if s.undo != nil {
		_, undone = s.undo.Get(undoPlace(s.table, s.scope, hash, kindNewRecord, name))
	}
	return undone
}

// Dedup returns what the partition knew of the dates of its request IDs, or nil if it has had none.
func (s *Snapshot) Dedup() *wire.Dedup { return s.dedup }

// EachRecord visits the records of results up to a hash, until visit returns false. Bars are left out, since one could be loaded over a result.
func (s *Snapshot) EachRecord(last uint64, visit func(item.Entry) bool) {
	wanted := true
	for _, view := range s.records {
		view.Each(func(key, value []byte) bool {
			hash, name := splitRecordKey(key)
			if !wanted || hash > last {
				return false
			}
			wanted = marked(value, barMark) || s.undoes(hash, name[:]) || visit(item.Entry{Hash: hash, Key: name[:], Item: value})
			return wanted
		})
	}
}

// Close lets the engine forget it.
func (s *Snapshot) Close() {
	s.view.Close()
	if s.undo != nil {
		s.undo.Close()
	}
	for _, view := range s.records {
		view.Close()
	}
}

// applyLoad puts restored items into the partition. The table opens to clients
// only once every partition has logged that it is no longer restoring, so a load that is late undoes no write.
func applyLoad(w store.Writer, st *wire.PartitionState, cmd *wire.LoadCommand) bool {
	if hashes := st.Desc.Range(); !st.Settings.Restoring || !hashes.Contains(cmd.First) || !hashes.Contains(cmd.Last) {
		return false
	}
	derived := layout{indexes: layoutOf(st).indexes} // the census will file the expiry entries
	for e, rest, ok := item.Packed(cmd.Items).Cut(); ok; e, rest, ok = rest.Cut() {
		replace(quoting{w, e.Item}, st, placeOf(st.Desc.Table, e.Hash, e.Key), derived.change(e.Key, row{}, rowOf(e.Item)))
	}
	if cmd.Dedup != nil {
		loadRecords(w, st, cmd)
	}
	loadIDs(w, st, cmd.Ids)
	// An earlier try may have brought the same items, and applying reads nothing. So the counts are
	// estimates until a census, which must start after the last load and take no step from before it.
	st.Fence++
	startCensus(st, censusDelayMs)
	return true
}

// quoting is a Writer for rows that are made from an item in a log entry. It spares the disk a second copy of that (store.Quoter).
type quoting struct {
	store.Writer
	item item.Item
}

func (w quoting) Set(key, value []byte) {
	if head, ok := bytes.CutSuffix(value, w.item); ok && len(w.item) >= store.MinQuoted {
		store.SetJoined(w.Writer, key, head, w.item)
	} else {
		w.Writer.Set(key, value)
	}
}

// loadRecords keeps the records as if all their writes had just been made, since nobody knows how long ago that was.
func loadRecords(w store.Writer, st *wire.PartitionState, cmd *wire.LoadCommand) {
	open := openVolume(st)
	for e, rest, ok := item.Packed(cmd.Records).Cut(); ok; e, rest, ok = rest.Cut() {
		w.Set(request{hash: e.Hash, name: [nameBytes]byte(e.Key)}.keyIn(st.Desc.Table, open), e.Item)
	}
	inheritForgotten(st.Dedup, cmd.Dedup)
	for _, theirs := range cmd.Dedup.Volumes {
		joinVolume(st.Dedup.Volumes[open], theirs, st.ClockMs+keepMs+maxSkewMs+uint64(theirs.SignedAheadMs))
	}
}
