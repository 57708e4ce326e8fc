package controller

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"heatsink/internal/control/placement"
	"heatsink/internal/rpc/wire"
)

// maxCells bounds what a node's report is believed to say.
const maxCells = 1 << 12

// cellSize can be set by the linker, for a test that can't afford cells of placement.CellSize:
// -ldflags "-X heatsink/internal/control/controller.cellSize=3".
var cellSize string

func (cfg Config) cellSize() int {
	linked, _ := strconv.Atoi(cellSize)
	return cmp.Or(cfg.CellSize, linked, placement.CellSize)
}

// cellSet keeps the cells that placement forms. Each node's is in its record, and also
// on its own disk, so that a catalog which has gone back to an old copy learns them again and moves no data.
type cellSet struct {
	nodes       *nodeSet
	roll        *rollCall
	directories *directories
}

// hear takes a node's word for its cell, unless the catalog has a later one.
func (cs *cellSet) hear(n *node, held *wire.Membership) {
	if held != nil && held.Cell <= maxCells && held.Version >= n.record.Membership.GetVersion() && !held.EqualVT(n.record.Membership) {
		cs.record(n, held)
		cs.nodes.placement.SetCell(n.identity().Address, int(held.Cell))
		cs.directories.regrouped = true
	}
}

func (cs *cellSet) record(n *node, m *wire.Membership) {
	n.record.Membership = m
	cs.nodes.save(n)
}

// review waits for the nodes to have said where they belong.
func (cs *cellSet) review(now time.Duration) {
	if !cs.nodes.warm(now) || !cs.roll.sure {
		return
	}
	was := cs.nodes.placement.Cells()
	changed := cs.nodes.placement.Regroup(now)
	for _, address := range slices.Sorted(maps.Keys(changed)) {
		n := cs.nodes.byAddress[address]
		cs.record(n, &wire.Membership{Cell: uint32(changed[address]), Version: n.record.Membership.GetVersion() + 1})
		cs.directories.regrouped = true
	}
	if is := cs.nodes.placement.Cells(); is != was {
		cs.nodes.history.note(wire.Event_MEMBER, "", "the number of cells has gone from %d to %d", was, is)
	}
}
