package main

import (
	"context"
	"os"

	"heatsink/internal/lab/torture"
)

type tortureCmd struct {
	torture.Config `embed:""`
}

func (c *tortureCmd) Run(ctx context.Context) error { return torture.Run(ctx, c.Config, os.Stdout) }
