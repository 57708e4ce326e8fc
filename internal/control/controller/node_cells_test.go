package controller

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func (w *world) cellsByNode() map[string]uint32 {
	cells := map[string]uint32{}
	for _, h := range w.hosts {
		cells[h.id.Address] = w.DescribeNode(w.clock, h.id.Address).Cell
	}
	return cells
}

func TestCellsFormAndSurviveElectionsAndAnOldCatalog(t *testing.T) {
	w := newWorld(t, 12)
	wide := w.activeTable("wide", 10_000)
	for i := range 12 {
		w.activeTable(fmt.Sprint("small", i), 10)
	}
	w.run(20 * time.Second)
	pools := func() int { return len(w.hosts[0].directories[wide.Id].GetCells()) }
	if w.placement.Cells() != 1 || pools() != 0 {
		t.Fatalf("at first there are %d cells and %d pools", w.placement.Cells(), pools())
	}
	old := maps.Clone(w.catalog)

	w.cfg.CellSize = 4
	w.failOver()
	w.run(time.Minute)
	for i := range uint64(4) { // these make a cell by themselves, which no fresh start would give them
		id := &wire.Identity{Address: fmt.Sprint("new", i), Store: 2000 + i, Boot: 2000 + i}
		w.hosts = append(w.hosts, &host{id: id, full: true, directories: map[uint64]*wire.Directory{}, dropped: map[uint64]bool{}})
	}
	w.run(5 * time.Minute)
	formed := w.cellsByNode()
	if w.placement.Cells() != 4 || pools() < 3 || w.placement.Astray() != 0 {
		t.Fatalf("%d cells, %d pools, and %d partitions astray", w.placement.Cells(), pools(), w.placement.Astray())
	}
	moves := 0
	w.deliver = func(c Command) bool {
		if c.Op.GetMove() != nil {
			moves++
		}
		return true
	}
	for _, goBack := range []bool{false, true} {
		if goBack {
			w.catalog = old
			w.cfg.Founding++
		}
		w.failOver()
		w.run(2 * time.Minute)
		if cells := w.cellsByNode(); !maps.Equal(cells, formed) || moves > 0 || pools() < 3 {
			t.Errorf("old catalog: %v. The cells are %v, and were %v; %d moves; %d pools", goBack, cells, formed, moves, pools())
		}
	}
}
