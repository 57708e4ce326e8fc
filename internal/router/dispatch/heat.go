package dispatch

import (
	"context"
	"slices"
	"sync"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// Heat asks the nodes that are known to hold the table, and names those that didn't answer.
// Followers are asked too, so that they are already recording when they come to lead.
func (t *Table) Heat(ctx context.Context, q *wire.HeatQuestion) (reports []*wire.HeatReport, silent []string) {
	hosts := map[string]bool{}
	for _, route := range t.knownRoutes().Overlapping(keyspace.All) {
		for _, m := range route.Desc.Members {
			hosts[m.Address] = true
		}
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	request := &wire.AdminRequest{Ops: []*wire.AdminOp{{Table: t.id, Kind: &wire.AdminOp_DescribeHeat{DescribeHeat: q}}}}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for address := range hosts {
		asking.Go(func() {
			response, _ := t.network.Admin(ctx, address, request)
			mu.Lock()
			defer mu.Unlock()
			switch results := response.GetResults(); {
			case len(results) == 0 || results[0].Status != wire.AdminResult_OK:
				silent = append(silent, address)
			case results[0].Heat != nil:
				reports = append(reports, results[0].Heat)
			}
		})
	}
	asking.Wait()
	slices.Sort(silent)
	return reports, silent
}
