package client

import (
	"context"
	"math/rand/v2"
	"time"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/version"
	"heatsink/internal/sys/wait"
)

const (
	// ReportEvery is the longest that a router or a control process leaves between reports.
	ReportEvery = time.Second
	// reportTimeout outlasts an election. What a report that takes longer had to say is lost.
	reportTimeout = 5 * time.Second
	// farewellTimeout is how long a stop waits for a control that may be down.
	farewellTimeout = 300 * time.Millisecond
)

// A Reporter tells control that a router or a control process is alive.
type Reporter struct {
	Role       wire.Process_Role
	Address    string
	Ready      func() error
	Level      *LevelKeeper
	Traffic    func() *wire.Traffic     // since it was last called; nil for control
	OutOfReach func() []string          // the nodes that a router can't use; nil for control
	BadLinks   func() []string          // those of them that are only behind a bad link; nil if OutOfReach is
	StreamLags func() map[string]uint64 // since it was last called; nil for control
	Cursor     func() uint64            // of the last changes that a router has acted on; nil for control
	Lateness   func() time.Duration     // a router's; nil for control
	CutOff     func() bool              // whether a router reaches no node; nil for control
	StandAside func(bool)               // takes control's word on those two; nil if Lateness is
}

// Run reports until ctx ends. A router then says that it has stopped on purpose.
func (r Reporter) Run(ctx context.Context, control wire.ControlClient) {
	for since := time.Now(); ctx.Err() == nil; {
		r.send(ctx, control, reportTimeout, r.report(&since))
		wait.For(ctx, ReportEvery-rand.N(ReportEvery/5))
		if ctx.Err() != nil && r.Role == wire.Process_ROUTER {
			last := r.report(&since)
			last.Stopping = true
			r.send(context.WithoutCancel(ctx), control, farewellTimeout, last)
		}
	}
}

func (r Reporter) report(since *time.Time) *wire.MemberReport {
	report := &wire.MemberReport{Member: &wire.Process{Role: r.Role, Address: r.Address, Version: version.String(), Levels: r.Level.Report()}}
	report.Cluster = r.Level.Cluster()
	if err := r.Ready(); err != nil {
		report.Member.Waiting = err.Error()
	}
	if r.Traffic != nil {
		report.Traffic, report.SpanMs, *since = r.Traffic(), time.Since(*since).Milliseconds(), time.Now()
	}
	if r.OutOfReach != nil {
		report.OutOfReach, report.BadLinks = r.OutOfReach(), r.BadLinks()
	}
	if r.StreamLags != nil {
		report.StreamLagsMs = r.StreamLags()
	}
	if r.Cursor != nil {
		report.Cursor = r.Cursor()
	}
	if r.Lateness != nil {
		report.LatenessNs = int64(r.Lateness())
	}
	report.CutOff = r.CutOff != nil && r.CutOff()
	return report
}

func (r Reporter) send(ctx context.Context, control wire.ControlClient, timeout time.Duration, report *wire.MemberReport) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answer, err := control.ReportMember(ctx, report) // control notices the silence
	r.Level.Follow(answer.GetCluster(), answer.GetLevel())
	if err == nil && r.StandAside != nil {
		r.StandAside(answer.StandAside)
	}
}
