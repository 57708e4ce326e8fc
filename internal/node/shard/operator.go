package shard

import (
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
)

// AssessDisk adds the shard's part to what an operator is told before vouching for the disk.
func (s *Shard) AssessDisk(now time.Duration, answer *wire.DiskTrusted) {
	var last *table
	for g := range s.tables.groups {
		if !g.waiting {
			continue
		}
		answer.SealsLapseMs = max(answer.SealsLapseMs, (replica.SealLapses(g.replica) - now).Milliseconds())
		if g.table != last {
			answer.TablesAtRisk, last = append(answer.TablesAtRisk, g.table.describe().Name), g.table
		}
	}
}

// describe returns control's record of the table. If no replica here has logged one, its ID stands for its name.
func (t *table) describe() *wire.Table {
	for _, g := range t.ranges.Overlapping(keyspace.All) {
		if meta := new(wire.Table); meta.UnmarshalVT(g.replica.State().Settings.Description) == nil && meta.Name != "" {
			return meta
		}
	}
	return &wire.Table{Name: keyspace.Format(t.id)}
}
