package importer

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/client"
	"heatsink/internal/data/itemfile"
	"heatsink/internal/sys/wait"
)

const (
	// A batch is one BatchWriteItem.
	batchItems, batchBytes = 25, 256 << 10
	batchesAtOnce          = 16

	firstPause, longestPause = 20 * time.Millisecond, time.Second
)

// A Caller makes calls as a client.Client does.
type Caller interface {
	CallAs(ctx context.Context, id, target string, in, out any) error
}

// A Target is the cluster that is imported into.
type Target interface {
	Caller
	CallUnder(ctx context.Context, fence client.Fence, id, target string, in, out any) error
}

// Counts say how far the writing has come.
type Counts struct {
	Written, Skipped atomic.Int64 // items: by this run, and by earlier ones
	Refusals         atomic.Int64 // calls that had to wait
}

type put = itemfile.Line

type deletion struct{ Key json.RawMessage }

type writeRequest struct {
	PutRequest    put       `json:",omitzero"`
	DeleteRequest *deletion `json:",omitempty"`
}

func (w writeRequest) size() int { return len(w.PutRequest.Item) }

// An entry is a write. That of an export says where its item is from.
type entry struct {
	position, line int64 // in the export, and in its file
	writeRequest
}

// inBatches cuts the items up, and writes several batches at once.
func inBatches(ctx context.Context, items []entry, write func(context.Context, []entry) error) error {
	batches, ctx := errgroup.WithContext(ctx)
	batches.SetLimit(batchesAtOnce)
	for end := 0; end < len(items); {
		first := end
		for size := 0; end < min(len(items), first+batchItems) && size < batchBytes; end++ {
			size += items[end].size()
		}
		batch := items[first:end]
		batches.Go(func() error { return write(ctx, batch) })
	}
	return batches.Wait()
}

// writeBatch repeats whatever wasn't surely written, always under one ID. A paused router may serve
// an attempt after the import has ended, and under another ID that would undo the application's writes.
func (c *Counts) writeBatch(ctx context.Context, to Caller, table, id string, entries []entry) error {
	type byTable = map[string][]writeRequest
	var batch []writeRequest
	for _, e := range entries {
		batch = append(batch, e.writeRequest)
	}
	try := func() error {
		var out struct{ UnprocessedItems byTable }
		if err := to.CallAs(ctx, id, client.Dynamo+"BatchWriteItem", struct{ RequestItems byTable }{byTable{table: batch}}, &out); err != nil {
			return err
		}
		left := out.UnprocessedItems[table]
		if len(left) == len(batch) {
			return &client.Error{Outcome: client.Busy}
		}
		c.Written.Add(int64(len(batch) - len(left)))
		batch = left
		return nil
	}
	for { // The pauses grow only while nothing gets through, or a limit would go partly unused.
		if err := insist(ctx, &c.Refusals, try); err != nil || len(batch) == 0 {
			return err
		}
		c.Refusals.Add(1)
		wait.For(ctx, firstPause)
	}
}

// insist waits out refusals and outages, and counts them.
func insist(ctx context.Context, refusals *atomic.Int64, try func() error) error {
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := try()
		if failure, ok := errors.AsType[*client.Error](err); !ok || !failure.Retryable() {
			return err
		}
		refusals.Add(1)
		if !wait.For(ctx, pause/2+rand.N(pause/2)) {
			return errors.Join(ctx.Err(), err)
		}
	}
}

// An insistent Caller does so for every call.
type insistent struct {
	Caller
	refusals *atomic.Int64
}

func (c insistent) CallAs(ctx context.Context, id, target string, in, out any) error {
	return insist(ctx, c.refusals, func() error { return c.Caller.CallAs(ctx, id, target, in, out) })
}

// An insistentTarget does so too, but not for a write under a fence, whose claim must look into each refusal.
type insistentTarget struct {
	Target
	refusals *atomic.Int64
}

func (t insistentTarget) CallAs(ctx context.Context, id, target string, in, out any) error {
	return insistent{t.Target, t.refusals}.CallAs(ctx, id, target, in, out)
}
