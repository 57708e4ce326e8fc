package disk

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heatsink/internal/node/store"
)

const snapshotItems, snapshotItemSize = 400, 2000

func itemsOf(table uint64) store.Span { return store.Under(store.Items.Key(table)) }

func openUncompacted(t *testing.T) *Engine {
	o := options(vfs.NewMem())
	o.onlyAsked = true
	e := open(t, o)
	t.Cleanup(func() { e.Close() })
	return e
}

// writeDown writes a large item to each table, and compacts all into the lowest level.
func writeDown(t *testing.T, e *Engine, tables ...uint64) {
	for _, table := range tables {
		set(e, store.Items.Key(table, 0), string(make([]byte, snapshotItemSize)))
	}
	all := store.Under(store.Items.Key())
	e.check(e.tree().Compact(t.Context(), all.Start, all.End, false))
}

func installTable(e *Engine, table uint64) {
	data, value, random := e.Stage([]store.Span{itemsOf(table)}), make([]byte, snapshotItemSize), rand.NewChaCha8([32]byte{})
	for i := range uint64(snapshotItems) {
		_, _ = random.Read(value)
		e.check(data.Add(store.Items.Key(table, i), value))
	}
	data.Install(newState)
}

func TestASnapshotGoesStraightToTheLowestLevelBetweenItsNeighbours(t *testing.T) {
	for _, told := range []bool{true, false} {
		e := openUncompacted(t)
		if told {
			e.Gaps.SetBorders([]store.Span{itemsOf(3), itemsOf(1)})
		}
		for range 2 { // the first time, a file is only moved
			writeDown(t, e, 1, 3)
		}
		installTable(e, 2)
		levels := e.Metrics().Levels
		if lowest := levels[len(levels)-1].TableBytesIngested > snapshotItems*snapshotItemSize; lowest != told {
			t.Errorf("with borders: %v. In the lowest level: %v", told, lowest)
		}
	}
}

func TestTheFirstCompactionOfASnapshotSeparatesItsValues(t *testing.T) {
	e := openUncompacted(t)
	installTable(e, 2)
	for range 2 {
		writeDown(t, e, 2)
	}
	m := e.Metrics()
	if inTables := m.Total().TablesSize; inTables > snapshotItems*snapshotItemSize/10 || m.BlobFiles.ValueSize < snapshotItems*snapshotItemSize {
		t.Errorf("tables hold %d bytes, and blob files %d", inTables, m.BlobFiles.ValueSize)
	}
}
