package main

import (
	"context"
	"runtime"

	"heatsink/internal/node"
	"heatsink/internal/sys/evloop"
)

type nodeCmd struct {
	node.Config `embed:""`
}

func (c *nodeCmd) Run(ctx context.Context) error {
	// In proportion to the cache, which is how an operator says that memory is scarce.
	return tuned(nodeGarbagePercent, c.Cache/2, func() error {
		c.Cores = runtime.GOMAXPROCS(0)
		evloop.AllowNaps(node.NappingThreads)
		return node.Run(ctx, c.Config)
	})
}
