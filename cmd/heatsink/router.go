package main

import (
	"context"

	"heatsink/internal/router"
)

type routerCmd struct {
	router.Config `embed:""`
}

func (c *routerCmd) Run(ctx context.Context) error { return router.Run(ctx, c.Config) }
