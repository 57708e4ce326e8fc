package dispatch

import (
	"context"
	"sync"

	"heatsink/internal/rpc/wire"
)

// Health asks every node that control last listed how it is. One that hasn't answered when ctx ends has nil.
func (d *Dispatcher) Health(ctx context.Context) map[string]*wire.NodeHealth {
	now := d.enter()
	addresses := d.allNodes
	d.leave(now)
	var mu sync.Mutex
	var asking sync.WaitGroup
	health := map[string]*wire.NodeHealth{}
	for _, address := range addresses {
		asking.Go(func() {
			response, _ := d.network.Admin(ctx, address, &wire.AdminRequest{DescribeHealth: true})
			mu.Lock()
			defer mu.Unlock()
			health[address] = response.GetHealth()
		})
	}
	asking.Wait()
	return health
}
