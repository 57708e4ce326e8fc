package main

import (
	"context"
	"os"

	"heatsink/internal/dev"
)

type devCmd struct {
	dev.Config `embed:""`
}

func (c *devCmd) Run(ctx context.Context) error { return dev.Run(ctx, c.Config, os.Stdout) }
