package admin

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/router/dynamo"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

const (
	// spreadWait is how long the announcement of an event that has begun waits for its keys to be spread. That goes on afterwards.
	spreadWait = 4 * time.Second
	// preparedPoll is how often it asks control.
	preparedPoll = 100 * time.Millisecond
)

// prepare answers once the announcement is stored and, unless its event has yet to begin, every partition has logged it.
func (t tableCalls) prepare(ctx context.Context, scope dynamo.Scope, in *request.PrepareTable) (any, error) {
	prepared, err := t.change(ctx, scope, in)
	if err != nil {
		return nil, err
	}
	for spreadBy := time.Now().Add(spreadWait); ; {
		switch table, err := t.Control().DescribeTable(ctx, &wire.TableName{Name: scope.Table}); {
		case status.Code(err) == codes.NotFound || err == nil && table.Id != prepared.Id: // it has been deleted since
			return object{}, nil
		case err != nil:
		case table.Preparation.GetFromMs() > t.Clock().Now().UnixMilli():
			return object{}, nil
		case table.Status != wire.Table_UPDATING && (!table.Spread.GetUnderWay() || time.Now().After(spreadBy)):
			return object{}, nil
		}
		if !wait.For(ctx, preparedPoll) {
			return nil, status.Error(codes.Unavailable, "the announcement is stored, but some partitions may not have it yet")
		}
	}
}
