package router

import (
	"context"
	"errors"
	"time"

	"heatsink/internal/control/client"
	"heatsink/internal/router/dispatch"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
	"heatsink/internal/sys/wait"
)

// levelled is a network on which the router's levels go with its operators' calls, as they do with its requests (dispatch.Options).
type levelled struct {
	dispatch.Network
	keeper *client.LevelKeeper
}

func (n levelled) Admin(ctx context.Context, address string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	request = request.CloneVT() // the same one may be on its way to other nodes
	request.Levels = n.keeper.Report()
	return n.Network.Admin(ctx, address, request)
}

var errLevelOld = errors.New("this router has yet to hear from control whether the cluster's upgrade has been finished")

// AwaitLevel implements dynamo.Backend. As with an unknown access key, it says no only on news that is later than the request.
func (b *backend) AwaitLevel(l level.Level) (bool, error) {
	for came, timeout := time.Now(), time.After(keyPatience); ; {
		news := b.keys.current.Load() // which is replaced after the level has been heard
		if allowed := b.Allows(l); allowed || news.asOf.After(came) {
			return allowed, nil
		} else if b.outOfTouch.Load() {
			return false, errLevelOld
		}
		wait.Wake(b.doubted)
		select {
		case <-news.replaced:
		case <-timeout:
			return false, errLevelOld
		}
	}
}
