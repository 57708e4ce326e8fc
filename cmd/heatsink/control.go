package main

import (
	"context"
	"math"

	"heatsink/internal/control"
	"heatsink/internal/sys/secrets"
)

type initCmd struct {
	secrets.Config `embed:""`
}

func (c *initCmd) Run(ctx context.Context) error { return secrets.Run(ctx, c.Config) }

type controlCmd struct {
	control.Config `embed:""`
}

func (c *controlCmd) Run(ctx context.Context) error {
	return tuned(usualGarbagePercent, math.MaxInt, func() error { return control.Run(ctx, c.Config) })
}
