package router

import (
	"context"

	"heatsink/internal/control/client"
	"heatsink/internal/router/dispatch"
	"heatsink/internal/rpc/wire"
)

// levelled is a network on which the router's levels go with its operators' calls, as they do with its requests (dispatch.Options).
type levelled struct {
	dispatch.Network
	keeper *client.LevelKeeper
}

func (n levelled) Admin(ctx context.Context, address string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	request = request.CloneVT() // the same one may be on its way to other nodes
	request.Levels, request.Cluster = n.keeper.Report(), n.keeper.Cluster()
	return n.Network.Admin(ctx, address, request)
}
