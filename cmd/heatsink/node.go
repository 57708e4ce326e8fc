package main

import (
	"context"

	"heatsink/internal/node"
)

type nodeCmd struct {
	node.Config `embed:""`
}

func (c *nodeCmd) Run(ctx context.Context) error { return node.Run(ctx, c.Config) }
