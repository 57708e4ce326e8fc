package torture

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/workload"
)

// Markets makes two tables with streams, and crowds that move gold within and between them, beside plain reads and writes of the same items.
//
// A few traders deal among themselves, so their transactions meet, and audits add up their gold. Many entrants each pay into one hot
// prize pool, whose table combines writes and shares reads. Their own calls are bystanders', which the pool must not get refused.
func (r *Rig) Markets(ctx context.Context) ([]workload.Crowd, error) {
	c := r.ceiling
	purses, vaults := fmt.Sprint("purses-", r.seed), fmt.Sprint("vaults-", r.seed)
	err := errors.Join(
		r.AddTable(ctx, client.Table{Name: purses, ReadBudget: 2 * c, WriteBudget: 2 * c, Stream: true, StreamShards: 3}),
		r.AddTable(ctx, client.Table{Name: vaults, ReadBudget: c, WriteBudget: c * 2 / 3, ShareReads: true, CombineWrites: true, Stream: true}),
	)
	traders, entrants, pool := workload.Keys("trader", 4), workload.Keys("entrant", c), workload.Keys("pool", 1)
	exchange := workload.Bank{Accounts: slices.Concat(workload.Accounts(purses, traders), workload.Accounts(vaults, traders)), Partners: 3, Audited: true}
	cup := workload.Bank{Accounts: slices.Concat(workload.Accounts(purses, entrants), workload.Accounts(vaults, pool)), Partners: 1}
	rate := func(ceilings float64) float64 { return ceilings * float64(c) }
	return []workload.Crowd{
		{Table: purses, Keys: traders, Rate: rate(0.1), Mix: workload.Trades, Bank: exchange},
		{Table: vaults, Keys: traders, Rate: rate(0.1), Mix: workload.Trades, Bank: exchange, Queries: true},
		{Table: purses, Keys: entrants, Rate: rate(0.1), Mix: workload.Sessions, Bystander: true},
		{Table: vaults, Keys: pool, Rate: rate(0.6), Mix: workload.Trades, Bank: cup, After: opening},
	}, err
}
