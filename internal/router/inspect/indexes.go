package inspect

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"

	"heatsink/internal/router/dynamo"
	"heatsink/internal/rpc/wire"
)

// An Index is one of a table's local secondary indexes, which is never behind its table, and a part of a GlobalIndex.
type Index struct {
	Name, SortKey, Projection string
	Items, Bytes              int64
}

// A GlobalIndex has partitions of its own, which the calls about partitions reach by IndexName.
type GlobalIndex struct {
	Index
	PartitionKey, Status    string
	ReadBudget, WriteBudget uint64
	Partitions              uint32
	Load                    float32
	Consumed                *Rates
	Lag                     Lag
}

// A Lag says how far a global index is behind its table.
type Lag struct {
	TableName, IndexName string
	Seconds              float64 // the age of the oldest change that waits
	WaitingBytes         int64
	Backfilled           float32 // the share of the table's hashes whose older items it has
	Summary              string  // all of that in words
}

func showLag(lag *wire.IndexLag) Lag {
	shown := Lag{Seconds: float64(lag.BehindMs) / 1000, WaitingBytes: lag.WaitingBytes, Backfilled: max(0, 1-lag.Unfilled), Summary: "up to date"}
	shown.TableName, shown.IndexName = wire.SplitName(lag.Name)
	switch {
	case lag.Unfilled > 0:
		shown.Summary = fmt.Sprintf("being backfilled, %.0f%% done", min(99, math.Floor(100*float64(shown.Backfilled))))
	case lag.BehindMs > 0:
		shown.Summary = fmt.Sprintf("%.1f s behind, with %s of changes waiting", shown.Seconds, humanize.IBytes(uint64(max(0, lag.WaitingBytes))))
	}
	return shown
}

func showIndexes(t *wire.Table) []Index {
	shown := []Index{}
	for i, x := range t.Indexes {
		shown = append(shown, Index{x.Name, x.SortKey, x.Projection.String(), t.IndexCount(i).GetItems(), t.IndexCount(i).GetBytes()})
	}
	return shown
}

func showGlobalIndexes(t *wire.Table) []GlobalIndex {
	shown := []GlobalIndex{}
	for _, g := range t.GlobalIndexes {
		x, s := g.Definition, g.State
		shown = append(shown, GlobalIndex{
			Index: Index{x.Name, x.SortKey, x.Projection.String(), s.Items, s.Bytes}, PartitionKey: x.PartitionKey.Name, Status: s.Status.String(),
			ReadBudget: s.ReadBudget, WriteBudget: s.WriteBudget, Partitions: s.Partitions, Load: s.Load, Consumed: showRates(s.Consumed), Lag: showLag(s.Lag),
		})
	}
	return shown
}

// showSurveyed takes the local indexes' counts from the partitions' leaders.
func showSurveyed(t *wire.Table, statuses []*wire.PartitionStatus) []Index {
	surveyed := &wire.Table{Indexes: t.Indexes}
	for _, s := range statuses {
		surveyed.IndexCounts = wire.AddCounts(surveyed.IndexCounts, s.Indexes)
	}
	return showIndexes(surveyed)
}

// surveyedLags takes those of the global indexes from the leaders too, so they can be seen with control down.
func surveyedLags(t dynamo.Table, statuses []*wire.PartitionStatus) []Lag {
	shown := []Lag{}
	for _, g := range t.Latest().GlobalIndexes {
		if !g.Fed() {
			continue
		}
		lag := &wire.IndexLag{Name: wire.HiddenName(t.Meta().Name, g.Definition.Name)}
		for _, s := range statuses {
			lag.Add(g, s.Route.Desc.Range(), s.Feeds)
		}
		shown = append(shown, showLag(lag))
	}
	return shown
}
