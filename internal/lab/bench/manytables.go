package bench

import (
	"cmp"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
)

// ManyTables are the tables among which a tournament is held at scale, and their traffic.
type ManyTables struct {
	Tables          int     `group:"The many tables" help:"How many." default:"1500"`
	TotalPartitions int     `group:"The many tables" help:"Their partitions in all, at the least." default:"5000"`
	Rate            float64 `group:"The many tables" help:"Requests a second to them." default:"5000"`
	TableSkew       float64 `group:"The many tables" help:"A table's share of those is 1/rank^skew." default:"1"`
}

func (b *ManyTables) checkTables() error {
	return cmp.Or(
		need(b.Tables > 0 && b.Rate > 0, "--tables and --rate must be positive"),
		need(b.TotalPartitions >= b.Tables, "--total-partitions must be at least --tables"),
	)
}

func (b *ManyTables) manyTables(name func(rank int) string, units sides, ceiling int) []client.Table {
	tables := make([]client.Table, b.Tables)
	for i, share := range load.Weights(b.Tables, b.TableSkew) {
		t := tableFor(name(i), share*b.Rate/backgroundLoad, units)
		t.ReadBudget, t.WriteBudget = max(t.ReadBudget, backgroundBudget), max(t.WriteBudget, backgroundBudget)
		// A busy table gets the partitions that its budget calls for, at half a ceiling each.
		even := b.TotalPartitions*(i+1)/b.Tables - b.TotalPartitions*i/b.Tables
		t.Partitions = max(even, 2*(t.ReadBudget+t.WriteBudget)/ceiling+1)
		tables[i] = t
	}
	return tables
}

// addBackground adds the tables to a trial, with traffic like an opening's calm.
func (b *ManyTables) addBackground(t *trial, tables []client.Table, like *Opening, firstPlayer, players uint32, rate load.Ramp) {
	t.addStream(load.Stream{
		Name: background, Table: len(t.Tables), Tables: len(tables), Skew: b.TableSkew,
		Players: players, FirstPlayer: firstPlayer, Sizes: like.ItemSizes, Reads: like.Reads, Rate: rate,
	})
	for _, table := range tables {
		t.addTable(table)
	}
}
