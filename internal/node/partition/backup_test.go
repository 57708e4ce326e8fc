package partition

import (
	"slices"
	"testing"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

func TestARestoredTableKnowsTheRequestIDsOfItsBackup(t *testing.T) {
	tb := newTable()
	forgotten := increment(key).as("forgotten").signed(tb.now())
	expect(t, tb.do(forgotten), counted(1))
	tb.wait(2 * time.Hour)
	older, newer := increment(key).as("older").signed(tb.now()), increment(key).as("newer")
	expect(t, tb.do(older), counted(2))
	tb.wait(12 * time.Minute)
	expect(t, tb.do(newer.signed(tb.now())), counted(3))

	snapshot := must(TakeSnapshot(tb.parts[0].disk, tb.parts[0].state, keyspace.All, nil, 0))
	defer snapshot.Close()
	var items, records item.Packed
	snapshot.Each(func(e item.Entry, _ int) bool { items = items.Append(e); return true })
	snapshot.EachRecord(keyspace.All.Last, func(e item.Entry) bool { records = records.Append(e); return true })
	restored := newTable()
	restored.elapsed, restored.parts[0].state.Settings.Restoring = tb.elapsed, true
	load := &wire.LoadCommand{Last: keyspace.All.Last, Items: items, Records: records, Dedup: snapshot.Dedup()}
	restored.parts[0].apply(&wire.Command{ClockMs: restored.clockMs(), Kind: &wire.Command_Load{Load: load}})

	restored.wait(9 * time.Minute)
	expect(t, restored.do(newer.signed(restored.now())), counted(3)+" again")
	expect(t, restored.do(older), counted(2)+" again")
	expect(t, restored.do(forgotten), string(errStale))
	expect(t, restored.do(increment(key).as("new").signed(restored.now())), counted(4))
	restored.wait(2 * time.Hour)
	expect(t, restored.do(older), string(errStale))
}

// A quoter notes the bytes that it is given as slices of a log entry.
type quoter struct {
	store.Writer
	entry  []byte
	quoted int
}

func (q *quoter) QuoteFrom(_, _, _ []byte) {}

func (q *quoter) SetJoined(key []byte, parts ...[]byte) {
	for _, part := range parts {
		if at := cap(q.entry) - cap(part); at >= 0 && at < len(q.entry) && &q.entry[at] == &part[0] {
			q.quoted += len(part)
		}
	}
	q.Set(key, slices.Concat(parts...))
}

func TestALoadLetsTheDiskQuoteItsItemsFromTheLog(t *testing.T) {
	p, w := newTable().parts[0], put(keyOf(1, 1), item.Attribute{Name: "z", Value: item.Binary(make([]byte, store.MinQuoted))})
	p.state.Settings.Restoring = true
	batch, items := p.disk.NewBatch(), item.Packed{}.Append(item.Entry{Hash: hashOf(w.key), Key: w.key, Item: w.Item})
	q := &quoter{Writer: batch, entry: items}
	expect(t, applyLoad(q, p.state, &wire.LoadCommand{Last: keyspace.All.Last, Items: items}), true)
	batch.Commit()
	stored, _ := p.disk.Get(placeOf(p.state.Desc.Table, hashOf(w.key), w.key))
	expect(t, string(stored), string(rowOf(w.Item).encode()))
	expect(t, q.quoted, len(w.Item))
}

// D1106.
func TestARestoredPartitionKnowsWhetherItHasBeenWrittenTo(t *testing.T) {
	for at, want := range map[level.Level]wire.PartitionState_SinceRestore{level.EditedRestores - 1: wire.PartitionState_NOT_TRACKED, level.EditedRestores: wire.PartitionState_EDITED} {
		for p := range 8 { // on either side of a split
			tb := newTable()
			st := tb.parts[0].state
			st.Settings.Restoring, st.Level = true, uint32(at)
			Configure(st, &wire.Settings{Version: 1})
			tb.split(1 << 63)
			tb.do(put(keyOf(p, 1)).when(expr.Exists, "p"))
			expect(t, tb.at(hashOf(keyOf(p, 1))).state.SinceRestore, min(want, wire.PartitionState_UNEDITED))
			tb.do(put(keyOf(p, 1)))
			tb.merge(0)
			expect(t, tb.parts[0].state.SinceRestore, want)
		}
	}
}
