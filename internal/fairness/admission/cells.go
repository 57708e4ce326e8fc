package admission

import (
	"slices"
	"time"

	"heatsink/internal/fairness/budget"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

// cellsOf returns the table's cells, and the hosts of this node's. A node that isn't listed borrows from the first.
func cellsOf(d *wire.Directory, address string) (all []*wire.Cell, own []string) {
	all = d.GetCells()
	if len(all) == 0 || slices.ContainsFunc(all, func(c *wire.Cell) bool { return len(c.Hosts) == 0 }) {
		return nil, nil
	}
	return all, all[max(0, slices.IndexFunc(all, func(c *wire.Cell) bool { return slices.Contains(c.Hosts, address) }))].Hosts
}

// receiveForCell gives the message to the cell's pool, and reports whether it was for that.
func (l *live) receiveForCell(now time.Duration, from string, kind heat.Kind, m *wire.AdmissionMessage) bool {
	if !l.terms[kind].ForCell(m) {
		return false
	}
	if l.cellPools[kind] == nil {
		l.cellPools[kind] = budget.NewCellPool(&l.terms[kind])
	}
	l.cellPools[kind].Receive(now, from, m)
	return true
}
