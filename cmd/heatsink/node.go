package main

import (
	"context"

	"heatsink/internal/node"
)

type nodeCmd struct {
	node.Config `embed:""`
}

func (c *nodeCmd) Run(ctx context.Context) error {
	// In proportion to the cache, which is how an operator says that memory is scarce.
	return tuned(nodeGarbagePercent, c.Cache/2, func() error { return node.Run(ctx, c.Config) })
}
