package load

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/client"
)

const (
	fillWorkers = 128
	fillPause   = 50 * time.Millisecond
	// fillPatience is how long one item may go on being refused: a large one on a small budget has to wait its turn.
	fillPatience = 2 * time.Minute
)

// Fill writes the first version of each of the keys of one of the plan's streams, retrying as needed.
func Fill(ctx context.Context, store Store, plan *Plan, stream *Stream, keys []uint32) error {
	group, ctx := errgroup.WithContext(ctx)
	for worker := range min(fillWorkers, len(keys)) {
		group.Go(func() error {
			call := store.Caller()
			for i := worker; i < len(keys); i += fillWorkers {
				s := Sample{Version: filledVersion, Table: uint32(stream.Table), Key: keys[i]}
				err := insist(ctx, call, &Request{
					Kind: Write, Sorted: plan.Sorted, Endpoint: i, Table: plan.Tables[s.Table], Key: appendKeyName(nil, s.Key),
					Value: appendValue(nil, &s, sizeOf(s.Key, stream.Sizes)-ListSize(stream.List)), List: stream.List,
					ID: appendRequestID(nil, plan.Seed, s.Version), IndexKeys: stream.appendIndexKeys(nil, &s),
				})
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// Introduce reads from the table through each of so many endpoints, retrying as needed, so that all of them know it.
func Introduce(ctx context.Context, store Store, table string, endpoints int) error {
	call := store.Caller()
	for endpoint := range endpoints {
		if err := insist(ctx, call, &Request{Kind: Read, Endpoint: endpoint, Table: table, Key: appendKeyName(nil, MaxKey-uint32(endpoint))}); err != nil {
			return err
		}
	}
	return nil
}

func insist(ctx context.Context, call Caller, r *Request) error {
	for began := time.Now(); ctx.Err() == nil; time.Sleep(fillPause) {
		answer, err := call(r)
		outcome := answer.Outcome
		if outcome == client.Done {
			return nil
		}
		if !outcome.Retryable() || time.Since(began) > fillPatience {
			return fmt.Errorf("preparing %s of %s: %s", r.Key, r.Table, describe(outcome, err))
		}
	}
	return ctx.Err()
}

func describe(outcome client.Outcome, err error) string {
	if err != nil {
		return err.Error()
	}
	return outcome.String()
}
