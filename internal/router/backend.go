package router

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	"heatsink/internal/control/client"
	"heatsink/internal/router/dispatch"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/clock"
	"heatsink/internal/sys/level"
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
	control   wire.ControlClient
	gate      *level.Gate
	preloaded atomic.Bool
	dates     atomic.Pointer[wire.ClockRecord]
	applied   atomic.Uint64 // the cursor of the last changes
}

// newBackend returns a backend that follows control until ctx ends.
func newBackend(ctx context.Context, control wire.ControlClient, dispatcher *dispatch.Dispatcher) *backend {
	b := &backend{keys: newKeys(), tables: newTables(ctx, control, dispatcher), control: control, gate: dispatcher.Gate()}
	go b.watch(ctx)
	go b.recheck(ctx)
	go b.fetcher.run(ctx)
	return b
}

// Control implements dynamo.Backend.
func (b *backend) Control() wire.ControlClient { return levelledControl{b.control, b.gate} }

// Clock implements dynamo.Backend.
func (b *backend) Clock() *clock.Clock { return &b.date }

// Dates implements dynamo.Backend.
func (b *backend) Dates() *wire.ClockRecord { return b.dates.Load() }

// watch is all that an idle router does: one long poll, whatever the number of tables.
func (b *backend) watch(ctx context.Context) {
	var cursor, nodesDigest, founding uint64
	var steady clock.Steady
	var remembered clock.Memory
	voter := rand.Uint64()
	for hurried := false; ctx.Err() == nil; {
		began := time.Now()
		asked := clock.At(began)
		request := &wire.WatchRequest{
			Cursor: cursor, NodesDigest: nodesDigest, Founding: founding,
			WantsTime: hurried || !b.date.Read(asked).Checked, Voter: voter, SteadyMs: steady.Vote(asked), RememberedMs: remembered.Ms(asked),
		}
		changes, err := b.poll(ctx, request)
		if err == nil { // if this fails, the next report to control stops the router. It must serve nothing meanwhile
			at := level.Level(changes.Level)
			err = cmp.Or(b.gate.MayJoin(at), b.gate.Follow(changes.Cluster, at))
		}
		if hurried = err == errKeyDoubted; hurried {
			continue
		} else if err != nil {
			b.unfounded.Store(strings.Contains(err.Error(), wire.Unfounded))
			if !b.outOfTouch.Swap(true) && ctx.Err() == nil {
				slog.Warn("out of touch with control; known tables and keys still work", "err", err)
			}
			wait.For(ctx, watchPause)
			continue
		}
		cursor, nodesDigest, founding = changes.Cursor, changes.NodesDigest, changes.Founding
		b.date.Hear(asked, clock.Now(), changes.ClusterMs, changes.AgreedMs) // before the keys, which let requests in
		if changes.Clock != nil {                                            // a control process that has just been elected has none yet
			b.dates.Store(changes.Clock)
		}
		steady.Hear(clock.Now(), changes.NodesReachedMs)
		remembered.Hear(clock.Now(), changes.AgreedMs)
		b.apply(changes)
		b.hear(began, changes.Keys)
		if b.outOfTouch.Swap(false) {
			slog.Info("in touch with control")
		}
		select {
		case <-b.doubted:
			hurried = true
		default:
		}
	}
}

// EndSessions implements console.Keys.
func (b *backend) EndSessions(ctx context.Context, key *wire.AccessKey, expiryS int64) error {
	ctx, cancel := context.WithTimeout(client.WithOrigin(ctx, &wire.Origin{Caller: key.Id, CallerFingerprint: key.Fingerprint()}), keyPatience)
	defer cancel()
	if _, err := b.Control().EndSessions(ctx, &wire.AccessKey{SessionsEndedS: expiryS}); err != nil {
		return errors.New(status.Convert(err).Message())
	}
	_, err := b.keys.await(key.Id, func(now *wire.AccessKey) bool { return now == nil || now.SessionsEndedS >= expiryS })
	return err
}

var errKeyDoubted = errors.New("a request waits for news of its key")

// poll gives a long poll up if a request's key is unknown, so that a short one can follow. Control holds that for a
// fifth of a second, like any that wants the time, so no number of strangers makes a router ask more often.
func (b *backend) poll(ctx context.Context, request *wire.WatchRequest) (*wire.Changes, error) {
	ctx, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	if request.WantsTime {
		return b.control.Watch(ctx, request)
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() {
		select {
		case <-b.doubted:
			giveUp(errKeyDoubted)
		case <-ctx.Done():
		}
	}()
	changes, err := b.control.Watch(ctx, request)
	if err != nil && context.Cause(ctx) == errKeyDoubted {
		return nil, errKeyDoubted
	}
	return changes, err
}

func (b *backend) apply(changes *wire.Changes) {
	b.noteNews(changes)
	if changes.LostTrack {
		b.doubtAll()
	}
	for _, change := range changes.Tables {
		if change.Deleted {
			b.deleted(change.Name, change.Id)
		} else {
			b.heardOfChange(change)
			b.heardOfMap(change.Name, change.MapVersion)
		}
	}
	if len(changes.Nodes) > 0 {
		b.dispatcher.SetNodes(changes.Nodes)
	}
	b.applied.Store(changes.Cursor)
}
