package router

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// A credulousControl takes any change, as one of the last release takes the fields that it doesn't know.
type credulousControl struct {
	wire.ControlClient
	level level.Level
}

func (c credulousControl) Upgrade(context.Context, *wire.UpgradeRequest, ...grpc.CallOption) (*wire.UpgradeStatus, error) {
	return &wire.UpgradeStatus{Level: uint32(c.level)}, nil
}

func (credulousControl) CreateTable(context.Context, *wire.Table, ...grpc.CallOption) (*wire.Table, error) {
	return nil, nil
}

func (credulousControl) UpdateTable(context.Context, *wire.TableUpdate, ...grpc.CallOption) (*wire.Table, error) {
	return nil, nil
}

func TestNoStreamIsAskedOfControlBeforeTheUpgradeIsFinished(t *testing.T) {
	for at, want := range map[level.Level]codes.Code{0: codes.Unavailable, level.Oldest: codes.InvalidArgument, level.History: codes.OK} {
		control := (&backend{control: credulousControl{level: at}, gate: level.NewGate(level.Oldest)}).Control()
		_, created := control.CreateTable(t.Context(), &wire.Table{Streams: &wire.Streams{All: []*wire.Stream{{}}}})
		_, updated := control.UpdateTable(t.Context(), &wire.TableUpdate{Stream: &wire.StreamChange{Enable: true}})
		_, plain := control.CreateTable(t.Context(), &wire.Table{Name: "plain"})
		if status.Code(created) != want || status.Code(updated) != want || plain != nil {
			t.Errorf("at level %d, the calls with streams got %v and %v, and one without %v", at, created, updated, plain)
		}
	}
}
