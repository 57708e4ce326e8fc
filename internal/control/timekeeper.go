package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/clusterclock"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/clock"
	"heatsink/internal/sys/level"
	"heatsink/internal/sys/wait"
)

// A timekeeper works out the cluster's time from nodes' reports, and with routers' calls the date that has surely passed.
// It also keeps the nodes' copies of the clock that dates writes together.
type timekeeper struct {
	writes *clusterclock.Keeper
	inUse  bool // some node has led a partition

	mu    sync.Mutex
	poll  clock.Poll
	tally clock.Tally
}

func newTimekeeper() *timekeeper { return &timekeeper{writes: clusterclock.NewKeeper(rand.Uint64())} }

// hearNode takes a node's votes, and puts the results in its answer.
func (k *timekeeper) hearNode(report *wire.NodeReport, nodes int, ack *wire.NodeReportAck) {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := clock.Now()
	k.poll.Voters, k.tally.Nodes = nodes, nodes
	k.poll.Vote(now, report.Node.Address, report.WallMs)
	k.tally.RemembersBeforeReboot(report.BeforeRebootMs)
	k.tally.NodeVotes(now, report.Node.Address, report.SteadyMs)
	k.tally.Remembers(now, report.Node.Address, report.RememberedMs)
	ack.ClusterMs, ack.AgreedMs = k.poll.Result(now), k.tally.Agreed(now)
	ack.NodesReachedMs, ack.RoutersReachedMs = k.tally.Reached(now)
	k.inUse = k.inUse || len(report.Led) > 0
	k.writes.Expect(now.Mono, nodes, k.inUse)
	ack.Clock = k.writes.Hear(now.Mono, report.Node.Address, report.Clock, report.WallMs)
}

func (k *timekeeper) hearRouter(request *wire.WatchRequest) {
	k.mu.Lock()
	defer k.mu.Unlock()
	now, router := clock.Now(), strconv.FormatUint(request.Voter, 16)
	k.tally.Remembers(now, router, request.RememberedMs)
	k.tally.RouterVotes(now, router, request.SteadyMs)
}

func (k *timekeeper) tellRouter(changes *wire.Changes) {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := clock.Now()
	changes.ClusterMs, changes.AgreedMs = k.poll.Result(now), k.tally.Agreed(now)
	changes.NodesReachedMs, _ = k.tally.Reached(now)
	if r := k.writes.Read(now.Mono); r.Known || r.Record.Number() > 0 {
		changes.Clock = r.Record
	}
}

func (k *timekeeper) date() int64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := clock.Now()
	return k.poll.Date(now, k.tally.Agreed(now))
}

func (k *timekeeper) clusterClock() clusterclock.Reading {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.writes.Read(clock.Now().Mono)
}

// spreadLimit is how long the nodes may take to hear that the clock has been set. They report every second.
const spreadLimit = 5 * time.Second

// TrustClocks needs no record: a date that has passed is as true in a late copy of the call, and nodes keep what it does to the cluster's clock.
func (s *service) TrustClocks(ctx context.Context, date *wire.TrustedDate) (*wire.Empty, error) {
	if _, err := s.elected(ctx); err != nil {
		return nil, err
	}
	set, err := s.time.trust(time.Unix(date.UnixSeconds, 0), s.level.Level())
	for began := time.Now(); set && !s.time.clusterClock().Held; {
		if !wait.For(ctx, 50*time.Millisecond) || time.Since(began) > spreadLimit {
			return nil, keepCaller(ctx, status.Error(codes.Unavailable, "most nodes have yet to hear of it"))
		}
	}
	switch {
	case errors.Is(err, clock.ErrTooFewVotes):
		return nil, keepCaller(ctx, status.Error(codes.Unavailable, err.Error()))
	case err != nil:
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return &wire.Empty{}, nil
}

// trust reports whether it has set the cluster's clock, which it may have done even if it fails.
func (k *timekeeper) trust(date time.Time, current level.Level) (set bool, _ error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := clock.Now()
	expiry := k.tally.Trust(now, date)
	switch {
	case errors.Is(expiry, clock.ErrTooFewVotes) || !k.writes.Read(now.Mono).Known:
		return false, clock.ErrTooFewVotes
	case k.writes.Read(now.Mono).Disputed == 0:
		return false, expiry
	case current < level.ClockSettings:
		return false, errors.New(`the clock that dates writes can be set only after "heatsink upgrade --finish"`)
	}
	if err := k.writes.Set(now.Mono, date); err != nil {
		return false, cmp.Or(expiry, err)
	}
	slog.Warn("an operator has set the clock that dates writes", "to", date.UTC())
	if expiry == nil || date.UnixMilli() <= k.tally.Agreed(now) { // time to live is never later than the nodes' clocks
		return true, nil
	}
	return true, fmt.Errorf("writes go by them from now on, but not yet time to live: %w", expiry)
}

func (k *timekeeper) lateness() time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.tally.Lateness(clock.Now())
}
