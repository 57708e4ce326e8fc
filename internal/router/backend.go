package router

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"heatsink/internal/router/dispatch"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/clock"
	"heatsink/internal/sys/wait"
)

const (
	// watchTimeout is how long control may be out of reach before that is logged.
	watchTimeout = 10 * time.Second
	// watchPause keeps a control that answers with errors from being asked in a tight loop.
	watchPause = 200 * time.Millisecond
)

var errStopping = errors.New("stopping")

// A backend is the cluster as the front door sees it. What it has once
// learned from control, it keeps until it hears otherwise, however long that takes.
type backend struct {
	*keys
	*tables
	date    clock.Clock
	control wire.ControlClient
}

// newBackend returns a backend that follows control until ctx ends.
func newBackend(ctx context.Context, control wire.ControlClient, dispatcher *dispatch.Dispatcher) *backend {
	b := &backend{keys: newKeys(), tables: newTables(ctx, control, dispatcher), control: control}
	go b.watch(ctx)
	go b.recheck(ctx)
	go b.forgetOrphans(ctx)
	go b.fetcher.run(ctx)
	return b
}

// Control implements dynamo.Backend.
func (b *backend) Control() wire.ControlClient { return b.control }

// Clock implements dynamo.Backend.
func (b *backend) Clock() *clock.Clock { return &b.date }

// watch is all that an idle router does: one long poll, whatever the number of tables.
func (b *backend) watch(ctx context.Context) {
	var cursor, nodesDigest, founding uint64
	var steady clock.Steady
	var remembered clock.Memory
	voter := rand.Uint64()
	for ctx.Err() == nil {
		pollCtx, cancel := context.WithTimeout(ctx, watchTimeout)
		asked := clock.Now()
		request := &wire.WatchRequest{
			Cursor: cursor, NodesDigest: nodesDigest, Founding: founding,
			WantsTime: !b.date.Read(asked).Checked, Voter: voter, SteadyMs: steady.Vote(asked), RememberedMs: remembered.Ms(asked),
		}
		changes, err := b.control.Watch(pollCtx, request)
		cancel()
		if err != nil {
			if !b.outOfTouch.Swap(true) && ctx.Err() == nil {
				slog.Warn("out of touch with control; known tables and keys still work", "err", err)
			}
			wait.For(ctx, watchPause)
			continue
		}
		if b.outOfTouch.Swap(false) {
			slog.Info("in touch with control")
		}
		if founding != 0 && founding != changes.Founding {
			wait.Wake(b.refounded)
		}
		cursor, nodesDigest, founding = changes.Cursor, changes.NodesDigest, changes.Founding
		b.date.Hear(asked, clock.Now(), changes.ClusterMs, changes.AgreedMs) // before the keys, which let requests in
		steady.Hear(clock.Now(), changes.NodesReachedMs)
		remembered.Hear(clock.Now(), changes.AgreedMs)
		b.apply(changes)
		b.heardAt.Store(new(time.Now()))
	}
}

func (b *backend) apply(changes *wire.Changes) {
	if changes.LostTrack {
		b.doubtAll()
	}
	for _, change := range changes.Tables {
		if change.Deleted {
			b.deleted(change.Name, change.Id)
		} else {
			b.heardOfMap(change.Name, change.MapVersion)
		}
	}
	if len(changes.Nodes) > 0 {
		b.dispatcher.SetNodes(changes.Nodes)
	}
	if changes.Keys != nil {
		b.replace(changes.Keys.Keys)
	}
}
