package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/client"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// AssessDisk needs no elected process. One that is elected also names the nodes.
func (s *service) AssessDisk(ctx context.Context, _ *wire.Empty) (*wire.DiskTrusted, error) {
	answer := &wire.DiskTrusted{CatalogAtRisk: !s.member.Serving(), Old: s.member.Old(), Others: slices.Clone(s.cfg.Control), Controls: s.cfg.Control}
	if l := s.leader.Load(); l != nil {
		l.with(func(st *controller.Controller, _ time.Duration) {
			answer.CatalogAtRisk = st.Escrow.CheckCaughtUp() != nil
		})
	}
	cluster, err := s.DescribeCluster(ctx, nil)
	answer.Elected, answer.AskAgain = err == nil, err != nil
	for _, n := range cluster.GetNodes() { // just after an election, those that are up have yet to say so
		answer.Others = append(answer.Others, n.Node.Address)
		if n.Up {
			answer.Running = append(answer.Running, n.Node.Address)
		}
	}
	return answer, nil
}

// TrustDisk takes an operator's word for this process's disk.
func (s *service) TrustDisk(ctx context.Context, trust *wire.Trust) (*wire.DiskTrusted, error) {
	waiting := s.member.Trust(trust.EvenIfOld)
	if l := s.leader.Load(); l != nil {
		l.with(func(st *controller.Controller, _ time.Duration) { st.Escrow.Trust() })
	}
	answer, err := s.AssessDisk(ctx, nil)
	if err != nil {
		return nil, err
	}
	answer.WasWaiting, answer.Old = waiting, answer.Old && !trust.EvenIfOld
	return answer, nil
}

// Found is for the elected process. It holds the call for a moment if the nodes have yet to report, so that a new cluster starts without a pause.
func (s *service) Found(ctx context.Context, request *wire.FoundRequest) (*wire.Empty, error) {
	l, err := s.elected(ctx)
	if err != nil {
		return nil, err
	}
	origin := client.OriginOf(ctx)
	for end := time.Now().Add(settleWait); ; {
		answer, err := decide(ctx, l, func(st *controller.Controller, now time.Duration) (*wire.Empty, error) {
			return &wire.Empty{}, controller.Found(st, now, origin, int(request.Nodes))
		})
		if status.Code(err) != codes.Unavailable || err == errDeposed || time.Now().After(end) || !wait.For(ctx, longestRest) {
			return answer, keepCaller(ctx, err)
		}
	}
}

// SalvageTables is for the elected process.
func (s *service) SalvageTables(ctx context.Context, orders *wire.SalvageOrders) (*wire.LostPartitions, error) {
	return call(ctx, s, func(st *controller.Controller, now time.Duration) (*wire.LostPartitions, error) {
		lost, err := st.Losses.Salvage(now, orders)
		if status.Code(err) == codes.Unavailable { // lost disks are often keepers' too, and that wait has its own remedy
			err = cmp.Or(st.Escrow.CheckCaughtUp(), err)
		}
		return lost, err
	})
}
