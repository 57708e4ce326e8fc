package main

import (
	"context"
	"os"

	"heatsink/internal/cli/dev"
)

type devCmd struct {
	dev.Config `embed:""`
}

func (c *devCmd) Run(ctx context.Context) error { return dev.Run(ctx, c.Config, os.Stdout) }
