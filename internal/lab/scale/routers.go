package scale

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/client"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// These are a real router's.
const (
	rateOfRouter = 7500
	// tablesInReport is how many a busy router lists.
	tablesInReport = 256
	mapsInCall     = 256
	preloadTimeout = 5 * time.Second
)

// standInRouter watches and reports until ctx ends.
func (r *rig) standInRouter(ctx context.Context, control *client.Client, index int) {
	go func() {
		for request := new(wire.WatchRequest); ctx.Err() == nil; {
			if c, err := control.Watch(ctx, request); err == nil {
				request = &wire.WatchRequest{Cursor: c.Cursor, NodesDigest: c.NodesDigest, Founding: c.Founding, Voter: uint64(index + 1), SteadyMs: time.Now().UnixMilli()}
			}
		}
	}()
	keeper := client.KeepLevel(nil)
	keeper.Hear(uint32(level.Newest))
	client.Reporter{Role: wire.Process_ROUTER, Address: fmt.Sprint("stand-in:", index), Ready: func() error { return nil }, Level: keeper, Traffic: r.traffic}.Run(ctx, control)
}

func (r *rig) traffic() *wire.Traffic {
	t := &wire.Traffic{Outcomes: []float64{rateOfRouter}}
	for rank := range min(tablesInReport, r.Tables) {
		t.Tables = append(t.Tables, &wire.TableTraffic{Table: tableName(rank), Outcomes: []float64{rateOfRouter * r.shares.share(rank) * 2 * rand.Float64()}})
	}
	return t
}

// preload makes the calls of a starting router, and keeps nothing.
func (r *rig) preload(ctx context.Context, control *client.Client) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if _, err := control.Watch(ctx, new(wire.WatchRequest)); err != nil {
		return err
	}
	stalled := time.AfterFunc(preloadTimeout, cancel)
	defer stalled.Stop()
	err := client.LoadMaps(ctx, control, func(part *wire.MapsPart) error {
		r.world.counts.add("maps' bytes", len(part.Maps))
		stalled.Reset(preloadTimeout)
		return nil
	})
	if status.Code(err) == codes.Unimplemented {
		return preloadByName(ctx, control, stalled)
	}
	return err
}

// preloadByName is for release 0.4's control.
func preloadByName(ctx context.Context, control *client.Client, stalled *time.Timer) error {
	known := map[string]bool{}
	for request := (&wire.ListTablesRequest{Busiest: true}); ; {
		page, err := control.ListTables(ctx, request)
		if err != nil {
			return err
		}
		for batch := range slices.Chunk(page.Tables, mapsInCall) {
			var names []string
			for _, t := range batch {
				if !known[t.Name] {
					names = append(names, t.Name)
				}
				if request.Busiest {
					known[t.Name] = true
				}
			}
			for len(names) > 0 {
				list, err := control.GetRoutes(ctx, &wire.TableNames{Names: names})
				if err != nil {
					return err
				}
				names = names[len(list.Tables):]
				stalled.Reset(preloadTimeout)
			}
		}
		switch {
		case request.Busiest:
			request = new(wire.ListTablesRequest)
		case page.More:
			request = &wire.ListTablesRequest{After: page.Tables[len(page.Tables)-1].Name}
		default:
			return nil
		}
	}
}
