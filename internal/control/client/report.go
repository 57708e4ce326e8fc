package client

import (
	"context"
	"math/rand/v2"
	"time"

	"heatsink/internal/fairness/traffic"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/version"
	"heatsink/internal/sys/wait"
)

const (
	// ReportEvery is the longest that a router or a control process leaves between reports.
	ReportEvery = time.Second
	// reportTimeout outlasts an election.
	reportTimeout = 5 * time.Second
	// unansweredTop bounds the tables and keys that are kept while control is out of reach.
	unansweredTop = 256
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
	var kept unanswered
	for since := time.Now(); ctx.Err() == nil; {
		report, sent := kept.addTo(r.report(&since)), time.Now()
		if r.send(ctx, control, reportTimeout, report) {
			kept = unanswered{}
		} else {
			kept.keep(sent, report.Traffic)
		}
		wait.For(ctx, ReportEvery-rand.N(ReportEvery/5))
		if ctx.Err() != nil && r.Role == wire.Process_ROUTER {
			last := kept.addTo(r.report(&since))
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

func (r Reporter) send(ctx context.Context, control wire.ControlClient, timeout time.Duration, report *wire.MemberReport) (answered bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answer, err := control.ReportMember(ctx, report) // control notices the silence
	r.Level.Follow(answer.GetCluster(), answer.GetLevel())
	if err == nil && r.StandAside != nil {
		r.StandAside(answer.StandAside)
	}
	return err == nil
}

// unanswered has the counts that control may have missed. Its own outages are when the history needs them most.
type unanswered struct {
	since   time.Time
	traffic *wire.Traffic
}

func (u *unanswered) keep(sent time.Time, t *wire.Traffic) {
	if t == nil {
		return
	}
	if u.traffic == nil {
		u.since = sent
	}
	var sum traffic.Sum
	sum.Add(u.traffic, 1)
	sum.Add(t, 1)
	u.traffic = sum.Top(unansweredTop)
}

func (u *unanswered) addTo(report *wire.MemberReport) *wire.MemberReport {
	if u.traffic != nil {
		report.Unanswered, report.UnansweredMs = u.traffic, time.Since(u.since).Milliseconds()
	}
	return report
}
