package router

import (
	"context"

	"heatsink/internal/control/client"
	"heatsink/internal/router/dispatch"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// levelled is a network on which the router's levels go with all that it sends. So a node has heard of a level before any
// request that needs it, and refuses a router that is too old, even one that control has never met or can't reach.
type levelled struct {
	dispatch.Network
	keeper *client.LevelKeeper
}

func (n levelled) Open(ctx context.Context, address string) (dispatch.Stream, error) {
	stream, err := n.Network.Open(ctx, address)
	if err != nil {
		return nil, err
	}
	return levelledStream{stream, n.keeper.Gate}, nil
}

func (n levelled) Admin(ctx context.Context, address string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	request = request.CloneVT() // the same one may be on its way to other nodes
	request.Levels = n.keeper.Report()
	return n.Network.Admin(ctx, address, request)
}

type levelledStream struct {
	dispatch.Stream
	gate *level.Gate
}

func (s levelledStream) Send(batch *wire.RequestBatch) error {
	batch.Level, batch.NewestLevel = uint32(s.gate.Level()), uint32(level.Newest)
	return s.Stream.Send(batch)
}
