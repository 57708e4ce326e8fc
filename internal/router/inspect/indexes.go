package inspect

import "heatsink/internal/rpc/wire"

// An Index is one of a table's local secondary indexes. It is never behind its table.
type Index struct {
	Name, SortKey, Projection string
	Items, Bytes              int64
}

func showIndexes(t *wire.Table) []Index {
	shown := []Index{}
	for i, x := range t.Indexes {
		shown = append(shown, Index{x.Name, x.SortKey, x.Projection.String(), t.IndexCount(i).GetItems(), t.IndexCount(i).GetBytes()})
	}
	return shown
}

// showSurveyed takes the indexes' counts from the partitions' leaders.
func showSurveyed(t *wire.Table, statuses []*wire.PartitionStatus) []Index {
	surveyed := &wire.Table{Indexes: t.Indexes}
	for _, s := range statuses {
		surveyed.IndexCounts = wire.AddCounts(surveyed.IndexCounts, s.Indexes)
	}
	return showIndexes(surveyed)
}
