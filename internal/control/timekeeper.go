package control

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/clock"
)

// A timekeeper works out the cluster's time from nodes' reports, and with routers' calls the date that has surely passed.
type timekeeper struct {
	mu    sync.Mutex
	poll  clock.Poll
	tally clock.Tally
}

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
}

func (k *timekeeper) date() int64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := clock.Now()
	return k.poll.Date(now, k.tally.Agreed(now))
}

// nodeClocks returns nil until most nodes have been heard.
func (k *timekeeper) nodeClocks() *wire.NodeClocks {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := clock.Now()
	earliest, latest, known := k.poll.Span(now)
	if !known {
		return nil
	}
	return &wire.NodeClocks{EarliestUs: uint64(max(earliest.UnixMicro(), 1)), LatestUs: uint64(max(latest.UnixMicro(), 1)), AgreedMs: k.tally.Agreed(now)}
}

// TrustClocks needs no record: a date that has passed is as true in a late copy of the call.
func (s *service) TrustClocks(ctx context.Context, date *wire.TrustedDate) (*wire.Empty, error) {
	if _, err := s.elected(ctx); err != nil {
		return nil, err
	}
	switch err := s.time.trust(time.Unix(date.UnixSeconds, 0)); {
	case errors.Is(err, clock.ErrTooFewVotes):
		return nil, keepCaller(ctx, status.Error(codes.Unavailable, err.Error()))
	case err != nil:
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return &wire.Empty{}, nil
}

func (k *timekeeper) trust(date time.Time) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.tally.Trust(clock.Now(), date)
}

func (k *timekeeper) lateness() time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.tally.Lateness(clock.Now())
}
