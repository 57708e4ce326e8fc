package controller

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestARestoredTableAndItsIndexesStartWithPartitionsForTheirSize(t *testing.T) {
	for _, c := range []struct {
		tags        []string
		table, keys uint32
	}{
		{nil, 41, 3},
		{[]string{partitionsTag, "2"}, 41, 3},
		{[]string{partitionsTag, "50"}, 50, 50},
		{[]string{partitionsTag, "2", reshapeTag, "off"}, 2, 2},
	} {
		w, old, keysOnly := newWorld(t, 6), spec("old", 1, c.tags...), globalIndex("keys", 1)
		old.Bytes, old.Items, keysOnly.Definition.Projection = 20<<30, 11e6, wire.Index_KEYS_ONLY
		request := &wire.RestoreRequest{Table: "players", GlobalIndexes: []*wire.GlobalIndex{globalIndex("by-guild", 1), keysOnly}}
		w.must(w.RestoreTable(w.clock, w.call(), w.date(), request, &wire.Backup{Id: "b", Table: old}))
		d := w.must(w.DescribeTable("players"))
		if all, keys := d.GlobalIndex("by-guild").State.Partitions, d.GlobalIndex("keys").State.Partitions; d.Partitions != c.table || all != c.table || keys != c.keys {
			t.Errorf("with the tags %v the table has %d partitions, and its indexes %d and %d", c.tags, d.Partitions, all, keys)
		}
	}
}

func TestANewIndexStartsWithPartitionsForItsTablesSizeAndMergesThemOnlyOnceFilled(t *testing.T) {
	w := newWorld(t, 6)
	w.activeTable("players", 1)
	players := w.groups[0]
	players.bytes, players.backfilling = 4<<30, true
	w.run(time.Second)
	w.must(w.UpdateTable(w.clock, adding("by-guild", 1)))
	w.run(time.Second)
	w.failOver() // so that every table is looked at
	w.run(3 * w.cfg.MergeAfter)
	if n := w.wantIndex(wire.Table_CREATING, wire.GlobalIndex_BACKFILLING).State.Partitions; n != 9 {
		t.Errorf("it is being filled with %d partitions", n)
	}
	players.backfilling = false
	w.run(3 * w.cfg.MergeAfter)
	if n := w.wantIndex(wire.Table_ACTIVE, wire.GlobalIndex_READY).State.Partitions; n != 1 {
		t.Errorf("no item has its key, and it keeps %d partitions", n)
	}
}
