package control

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/client"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
)

var errJustElected = status.Error(codes.Unavailable, "it has just been elected, and is reading the catalog")

// Report doesn't wait for a commit: if what it brings is lost, the next controller asks again.
func (s *service) Report(ctx context.Context, report *wire.NodeReport) (*wire.NodeReportAck, error) {
	l, err := s.elected(ctx)
	if err != nil {
		return nil, err
	}
	if report.GetNode().GetAddress() == "" {
		return nil, status.Error(codes.InvalidArgument, "a report must name its node")
	}
	if s.tooOld(report.Node.Address, report.Levels) {
		return &wire.NodeReportAck{Level: uint32(s.level.Level())}, nil
	}
	// A copy that is relayed only because this process is late would begin a search for a way to its node, with a handshake on every other process.
	if relayedBy(ctx) != "" && s.member.Nodes.Waits(report.Node.Address) {
		return nil, errDeposed
	}
	if !l.listens.Load() { // a node that waited for the first plan might take this process for silent
		hint(ctx, client.Self)
		return nil, errJustElected
	}
	l.sender.heard(report.Node)
	ack, voters := new(wire.NodeReportAck), 0
	heard := l.sender.hearWay(report.Node.Address, relayedBy(ctx))
	switch heard {
	case heardInVain:
		hint(ctx, client.Self)
		return nil, status.Errorf(codes.FailedPrecondition, "control can't call this node at %s: check the firewall, and --advertise", report.Node.Address)
	case heardOnce:
		ack.Ops = l.sender.collect(report.Node.Address)
		l.sender.patcher.Abridge(report, ack)
	}
	admitted := false
	endTurn := l.fullReports.takeTurn(report)
	dropped := l.unlessGone(ctx, l.with, func(st *controller.Controller, now time.Duration) {
		if admitted, err = st.Escrow.Admit(now, report); !admitted {
			return
		}
		ack.WantFull, ack.LostStores = st.Report(now, report) || heard == heardTwice, l.lost
		controller.TellOfLinks(st, report.Node.Address, ack)
		ack.Replicated = st.Replicated(now, report.Node.Address)
		ack.RefillsToBegin = st.RefillsToBegin(now, report.Node.Address)
		ack.SetAsideUnneeded = report.CrowdedBySetAside && st.SpareStores().EarlierStoresUnneeded(now, report.Node)
		voters = st.NodesInService()
		ack.Nodes = st.NodeListFor(report)
	})
	ack.WantFull = endTurn(ack.WantFull && dropped == nil)
	if dropped != nil { // the node will say it all again
		return nil, dropped
	}
	if !admitted {
		return &wire.NodeReportAck{WantFull: true, RefillsToBegin: true}, err // it may have lost its disk, so it must not call itself ready yet
	}
	ack.Level, ack.Cluster = uint32(s.level.Level()), s.level.Cluster()
	s.time.hearNode(report, voters, ack)
	s.metrics.reports.Inc()
	s.metrics.reported.Add(float64(len(report.Led) + len(report.Leaderless)))
	return ack, nil
}

// ReportMember doesn't wait for a commit either.
func (s *service) ReportMember(ctx context.Context, report *wire.MemberReport) (*wire.MemberReportAck, error) {
	if report.GetMember().GetRole() == wire.Process_ROUTER {
		defer s.member.Routers.Hear(report.GetMember().GetAddress())()
	}
	l, err := s.elected(ctx)
	if err != nil {
		return nil, err
	}
	if report.GetMember().GetAddress() == "" {
		return nil, status.Error(codes.InvalidArgument, "a report must name its sender")
	}
	answer := &wire.MemberReportAck{Level: uint32(s.level.Level()), Cluster: s.level.Cluster()}
	if s.tooOld(report.Member.Address, report.Member.Levels) {
		return answer, nil
	}
	return answer, l.unlessGone(ctx, l.with, func(st *controller.Controller, now time.Duration) { answer.StandAside = st.ReportMember(now, report) })
}
