package router

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

// maxBatch is how many tables one call names. A router that starts under full load wants thousands in its first second.
const maxBatch = 256

// A fetcher asks control for tables' maps. It has one call in flight, and the names that come
// up meanwhile share the next. So 200 routers that start together are a queue of 200 calls,
// and the busier they are, the less each map costs control.
type fetcher struct {
	control wire.ControlClient
	wanted  chan *want
}

// A want is one name on its way to control.
type want struct {
	name  string
	found *wire.TableRoutes
	err   error
	done  chan struct{}
}

func newFetcher(control wire.ControlClient) *fetcher {
	return &fetcher{control: control, wanted: make(chan *want, maxBatch)}
}

// fetch returns the table of this name if it can take requests. The answer is from a call that began after this one.
func (f *fetcher) fetch(ctx context.Context, name string) (*wire.TableRoutes, error) {
	w := &want{name: name, done: make(chan struct{})}
	for queue := f.wanted; ; queue = nil {
		select {
		case queue <- w:
		case <-w.done:
			return w.found, w.err
		case <-ctx.Done():
			return nil, errNotLoaded
		}
	}
}

func (f *fetcher) run(ctx context.Context) {
	for batch := []*want(nil); ctx.Err() == nil; batch = slices.Delete(batch, 0, f.ask(ctx, batch)) {
		for len(batch) == 0 || len(batch) < maxBatch && len(f.wanted) > 0 {
			select {
			case w := <-f.wanted:
				batch = append(batch, w)
			case <-ctx.Done():
				return
			}
		}
	}
}

// ask settles the first wants of the batch, and returns how many.
func (f *fetcher) ask(ctx context.Context, batch []*want) int {
	request := new(wire.TableNames)
	for _, w := range batch {
		request.Names = append(request.Names, w.name)
	}
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	answer, err := f.control.GetRoutes(ctx, request)
	if err == nil {
		batch = batch[:min(len(batch), len(answer.Tables))]
	}
	for i, w := range batch {
		if w.err = err; err == nil {
			w.found, w.err = usable(w.name, answer.Tables[i])
		}
		close(w.done)
	}
	return len(batch)
}

func usable(name string, found *wire.TableRoutes) (*wire.TableRoutes, error) {
	if found.Unsure != "" {
		return nil, status.Error(codes.Unavailable, found.Unsure)
	}
	if found.Table == nil {
		return nil, status.Errorf(codes.NotFound, "Requested resource not found: Table: %s not found", name)
	}
	if s := found.Table.Status; s != wire.Table_ACTIVE && s != wire.Table_UPDATING {
		return nil, status.Errorf(codes.NotFound, "table %s is %s", name, s)
	}
	return found, nil
}
