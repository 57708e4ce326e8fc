package terminal

import (
	"maps"
	"slices"

	"heatsink/internal/router/inspect"
)

// A cell is the sums over its nodes.
type cell struct {
	nodes, down, replicas uint32
	bytes                 int64
	load                  float32
}

func cellsOf(nodes []inspect.Node) map[uint32]cell {
	cells := map[uint32]cell{}
	for _, n := range nodes {
		c := cells[n.Cell]
		c.nodes, c.replicas, c.bytes, c.load = c.nodes+1, c.replicas+n.Replicas, c.bytes+n.Bytes, c.load+n.Load
		if n.State == "down" || n.State == "lost" {
			c.down++
		}
		cells[n.Cell] = c
	}
	return cells
}

func showCells(p *page, cells map[uint32]cell) {
	p.line("\nCELL\tNODES\tDOWN\tREPLICAS\tDATA\tUNITS/S")
	for _, number := range slices.Sorted(maps.Keys(cells)) {
		c := cells[number]
		p.row(number, c.nodes, c.down, c.replicas, size(c.bytes), c.load)
	}
}
