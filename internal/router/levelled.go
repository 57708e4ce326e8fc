package router

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// A levelledControl passes on no change to a table that needs a level which the cluster lacks. Control checks that too, but
// one of the last release can't: it would ignore the fields that it doesn't know, or store them unchecked for its successor.
type levelledControl struct {
	wire.ControlClient
	gate *level.Gate
}

func (c levelledControl) CreateTable(ctx context.Context, table *wire.Table, options ...grpc.CallOption) (*wire.Table, error) {
	if err := c.require(ctx, table); err != nil {
		return nil, err
	}
	return c.ControlClient.CreateTable(ctx, table, options...)
}

func (c levelledControl) UpdateTable(ctx context.Context, update *wire.TableUpdate, options ...grpc.CallOption) (*wire.Table, error) {
	if err := c.require(ctx, update); err != nil {
		return nil, err
	}
	return c.ControlClient.UpdateTable(ctx, update, options...)
}

func (c levelledControl) RestoreBackup(ctx context.Context, restore *wire.RestoreRequest, options ...grpc.CallOption) (*wire.Table, error) {
	if err := c.require(ctx, restore); err != nil {
		return nil, err
	}
	return c.ControlClient.RestoreBackup(ctx, restore, options...)
}

func (c levelledControl) EndSessions(ctx context.Context, key *wire.AccessKey, options ...grpc.CallOption) (*wire.Empty, error) {
	if err := c.require(ctx, key); err != nil {
		return nil, err
	}
	return c.ControlClient.EndSessions(ctx, key, options...)
}

// require asks control before it refuses, since the router may not have heard yet that an upgrade was finished.
func (c levelledControl) require(ctx context.Context, request proto.Message) error {
	needed := level.Needed(request)
	if needed == level.Oldest || c.gate.Allows(needed) {
		return nil
	}
	cluster, err := c.Upgrade(ctx, new(wire.UpgradeRequest))
	switch at := level.Level(cluster.GetLevel()); {
	case err != nil || at >= needed:
		return err
	case at == 0:
		return status.Error(codes.Unavailable, "control has yet to hear from the nodes")
	default:
		return status.Error(codes.InvalidArgument, level.Lacking(needed, at))
	}
}
