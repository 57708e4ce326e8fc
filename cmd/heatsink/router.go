package main

import (
	"context"
	"math"

	"heatsink/internal/router"
)

type routerCmd struct {
	router.Config `embed:""`
}

func (c *routerCmd) Run(ctx context.Context) error {
	return tuned(math.MaxInt, func() error { return router.Run(ctx, c.Config) })
}
