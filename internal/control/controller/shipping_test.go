package controller

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func (w *world) recoveringTable() uint64 {
	id := w.activeTable("players", 10).Id
	w.update(&wire.TableUpdate{Name: "players", RecoveryDays: new(uint32(1))})
	w.run(time.Second)
	return id
}

func TestAClosingTableStaysClosedThroughAnOldCatalogUntilItIsLetGo(t *testing.T) {
	oldAndEmpty(t, 3, func(w *world, missing func(func())) {
		id := w.recoveringTable()
		missing(func() {
			w.must(w.DeleteTable(w.clock, w.call(), "players"))
			w.run(time.Second)
		})
		w.run(time.Minute)
		w.wantStatus("players", wire.Table_DELETING)
		sources, settings := w.Shipping.Sources(nil), w.tables.byID[id].Settings
		if len(sources) != 1 || !sources[0].Closed || len(sources[0].Partitions) == 0 || settings.Deleted || settings.Importer == 0 {
			w.t.Fatalf("it is shipped as %+v, under %v", sources, settings)
		}
		w.Shipping.LetGo(id)
		if w.run(time.Minute); !w.tables.deleted(id) {
			w.t.Error("it has not been deleted")
		}
	})
}

// D1030.
func TestAnOldCatalogDescribesNoTableToTheStore(t *testing.T) {
	w := newWorld(t, 3)
	w.recoveringTable()
	w.missing(func() {
		w.update(&wire.TableUpdate{Name: "players", RecoveryDays: new(uint32(35))})
		w.run(time.Second)
		setDown(true, w.hosts...)
	})
	if sources := w.Shipping.Sources(nil); len(sources) != 1 || sources[0].Table != nil || sources[0].Partitions != nil {
		t.Errorf("before it has caught up, it would ship %+v", sources)
	}
	setDown(false, w.hosts...)
	w.run(time.Minute)
	if sources := w.Shipping.Sources(nil); sources[0].Table.GetRecoveryDays() != 35 {
		t.Errorf("afterwards it would ship %+v", sources)
	}
}

// H1301.
func TestADeletionDoesNotWaitForTheHistoryOfALostPartition(t *testing.T) {
	w := newWorld(t, 3)
	id := w.recoveringTable()
	w.must(w.DeleteTable(w.clock, w.call(), "players"))
	setDown(true, w.hosts[1:]...)
	if w.run(time.Minute); !w.tables.byID[id].Table.Closing {
		t.Fatal("it doesn't wait for nodes that are only down")
	}
	w.declareLost(w.hosts[1:]...)
	if w.run(time.Minute); !w.tables.deleted(id) {
		t.Error("it has not been deleted")
	}
}

// D1305.
func TestADeletionWaitsForDisksThatOnlySeemEmpty(t *testing.T) {
	w := newWorld(t, 3)
	id := w.recoveringTable()
	w.must(w.DeleteTable(w.clock, w.call(), "players"))
	w.run(time.Second)
	for _, h := range w.hosts[1:] {
		h.id = &wire.Identity{Address: h.id.Address, Store: h.id.Store + 100, Boot: h.id.Boot + 100}
	}
	if w.run(time.Minute); w.tables.deleted(id) || !w.tables.byID[id].Table.Closing {
		t.Error("it has been let go, though nobody has declared them lost")
	}
}
