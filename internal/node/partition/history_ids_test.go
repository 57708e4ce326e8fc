package partition

import (
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

func TestATableThatIsRestoredToATimeTellsTheRetriesOfItsChanges(t *testing.T) {
	tb := newTable()
	tb.setHistory(&wire.HistorySettings{Era: 1, OldestEra: 1, KeepS: 24 * 3600, Shipped: true})
	signed := func(id string) write { return increment(key).as(id).signed(tb.now()) }
	old := signed("old")
	tb.do(old)
	tb.elapsed += 2 * time.Hour
	lone, first, second := signed("lone"), signed("first"), signed("second")
	tb.do(lone)
	tb.crowd(first, second)

	var rows []*wire.HistoryRow
	tb.parts[0].disk.Scan(familySpan(store.History, tb.parts[0].state.Desc), false, func(_, value []byte) bool {
		rows = append(rows, shippedRow(value, 1))
		return true
	})
	load := &wire.LoadCommand{Last: keyspace.All.Last, Dedup: new(wire.Dedup)}
	load.Items = item.Packed(nil).Append(item.Entry{Hash: rows[2].Hash, Key: key, Item: rows[2].Item})
	load.Ids = item.Packed(nil).Append(item.Entry{Hash: rows[2].Hash, Item: append(rows[1].Ids, rows[2].Ids...)})
	ForgetIDs(load.Dedup, rows[0].Ids)
	restored := newTable()
	restored.elapsed, restored.parts[0].state.Settings.Restoring = tb.elapsed, true
	restored.parts[0].apply(&wire.Command{ClockMs: restored.clockMs(), Kind: &wire.Command_Load{Load: load}})

	expect(t, restored.do(signed("new")), counted(5))
	expect(t, restored.do(old), string(errStale))
	restored.wait(9 * time.Minute)
	for i, w := range []write{lone, first, second} {
		expect(t, restored.do(w.signed(restored.now())), counted(2+i)+" again")
	}
	restored.wait(2 * time.Hour)
	expect(t, restored.do(second), string(errStale))
}
