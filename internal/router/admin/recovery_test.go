package admin

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/router/dynamo"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
)

// pointless is a cluster whose control can find no restore point just now.
type pointless struct {
	dynamo.Backend
	wire.ControlClient
}

func (p pointless) Control() wire.ControlClient { return p }

func (pointless) FindRestorePoint(context.Context, *wire.RestorePoint, ...grpc.CallOption) (*wire.Backup, error) {
	return nil, status.Error(codes.Unavailable, "the table is being deleted")
}

// F1205. Aborted is what a change's 503 is made from.
func TestARestoreWhosePointIsUnavailableIsRefused(t *testing.T) {
	in := &request.RestoreTableToPointInTime{SourceTableName: new("players"), UseLatestRestorableTime: true, RestoreTarget: request.RestoreTarget{TargetTableName: "copy"}}
	scope := dynamo.Scope{Caller: &wire.AccessKey{Admin: true, Tables: []string{"*"}}}
	if _, err := (recoveryCalls{pointless{}}).restore(t.Context(), scope, in); status.Code(err) != codes.Aborted {
		t.Error(err)
	}
}
