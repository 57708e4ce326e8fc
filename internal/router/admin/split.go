package admin

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/item"
	"heatsink/internal/router/dynamo"
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// retryPause is how long a split waits before it asks a table or control again.
const retryPause = 100 * time.Millisecond

func (o operatorCalls) splitPartition(ctx context.Context, scope dynamo.Scope, in *boundary) (any, error) {
	hash, err := in.hash()
	if err != nil {
		return nil, err
	}
	probe, _ := probeFor(hash, scope.Origin)
	for {
		if err := o.split(ctx, scope, hash); status.Code(err) != codes.NotFound || probe.RequestId == nil {
			return object{}, err
		}
		call := &wire.SplitCall{Table: scope.Table, Fingerprint: wire.Fingerprint(wire.WriteName(nil, probe.RequestId))}
		if _, err := o.Control().RejectSplit(ctx, call); err != nil {
			return nil, err
		}
		wait.For(ctx, retryPause) // the table has just been made
	}
}

func (o operatorCalls) split(ctx context.Context, scope dynamo.Scope, hash uint64) error {
	return UseTable(ctx, o, scope.Table, func(table dynamo.Table) error {
		return onceAt(ctx, table, hash, scope.Origin, func(wanted func() error) error {
			if scope.Caller.Limits.GetPartitions() > 0 { // for other keys, splits need no control
				if _, err := o.Control().ReserveSplit(ctx, &wire.PartitionBoundary{Table: scope.Table, Hash: hash, By: scope.Caller.Id}); err != nil {
					return err
				}
			}
			return table.Split(ctx, hash, scope.Caller.Fingerprint(), wanted)
		})
	})
}

// onceAt makes a change that must work with control down, unless it has been made before. So it is the table that remembers it,
// under a hash and no key. Like a write's, that record goes with its hash through splits and merges, and leaves its date behind.
//
// Another attempt may overtake this one, so the change is given a way to ask again. It must give up with the error of that.
func onceAt(ctx context.Context, table dynamo.Table, hash uint64, origin *wire.Origin, change func(wanted func() error) error) error {
	probe, bySignature := probeFor(hash, origin)
	if probe.RequestId == nil {
		return change(func() error { return nil })
	}
	if latecopy.BarsCopy(table.EarlierWrites(), probe) { // a backup holds no effect of such a call
		return status.Error(codes.Aborted, "the call may be a late copy of one for an earlier table of this name. This attempt had no effect; sign it anew")
	}
	switch known, err := insist(ctx, table, probe); {
	case err != nil:
		return err
	case known.Status == wire.WriteResult_INVALID:
		return item.Invalid(known.Message)
	case known.Status == wire.WriteResult_MISMATCH && bySignature:
		return status.Error(codes.Aborted, "the call has no signed request ID, and has already been made with this date, so it may be a late copy. This attempt had no effect; sign it anew")
	case known.Status == wire.WriteResult_MISMATCH:
		return nil
	}
	overtaken := errors.New("another attempt has made the change")
	wanted := func() error {
		known, err := insist(ctx, table, probe)
		if err == nil && known.Status == wire.WriteResult_MISMATCH {
			return overtaken
		}
		return err
	}
	if err := change(wanted); err != nil && err != overtaken {
		return err
	}
	probe.Bar = wire.Refusal_BUSY
	_, err := insist(ctx, table, probe)
	return err
}

// probeFor returns the request by which a table knows a change. It has no ID if the table can't know it.
func probeFor(hash uint64, origin *wire.Origin) (probe *wire.Request, bySignature bool) {
	probe = &wire.Request{Kind: wire.Request_PROBE, Hash: hash, RequestId: origin.Id, SignedMs: origin.SignedMs}
	if bySignature = origin.Contents != nil && !origin.Private; bySignature { // whoever captured it could alter its ID
		probe.RequestId = binary.AppendVarint(origin.Contents, origin.SignedMs)
	}
	return probe, bySignature
}

// insist sends a probe until a leader has answered it. The result is empty if its ID isn't on record.
func insist(ctx context.Context, table dynamo.Table, probe *wire.Request) (*wire.WriteResult, error) {
	deadline, _ := ctx.Deadline()
	for replies := make(chan *wire.Reply, 1); ; {
		table.Send(probe.CloneVT(), deadline, nil, func(reply *wire.Reply) { replies <- reply })
		switch reply := <-replies; reply.Status {
		case wire.Reply_DONE:
			result := new(wire.WriteResult)
			return result, result.UnmarshalVT(reply.Body)
		case wire.Reply_NO_TABLE:
			return nil, status.Error(codes.NotFound, "the table has been deleted")
		}
		if !wait.For(ctx, retryPause) {
			return nil, status.Error(codes.Unavailable, "the partition has no leader, or no room for a record of the call")
		}
	}
}
