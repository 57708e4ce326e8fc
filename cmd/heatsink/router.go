package main

import (
	"context"
	"math"
	"runtime"

	"heatsink/internal/router"
)

// spareThreads are for the nodes' replies. A router's event loops and its costly requests can keep a thread busy for
// each core, and Go looks at the network only when one is idle, or else every 10 ms. The kernel shares cores far better.
const spareThreads = 3

type routerCmd struct {
	router.Config `embed:""`
}

func (c *routerCmd) Run(ctx context.Context) error {
	return tuned(math.MaxInt, func() error {
		c.Door.Cores = runtime.GOMAXPROCS(0)
		runtime.GOMAXPROCS(c.Door.Cores + spareThreads)
		return router.Run(ctx, c.Config)
	})
}
